#!/usr/bin/env bash
# Writes a stored ledger into the folder stored/. It runs in a folder that holds only samples/.
set -euo pipefail
shopt -s extglob

M=net/members B=shipper1/TWL-2027-000117 C=bank1/LC-2027-0042 R=stored/receipts
mkdir -p $R
tidewater up --dir net --nodes 3 --members 6
trap 'tidewater down --dir net' EXIT

pass() {
	id=$(tidewater propose "$@" --as $M/bank1 --json | jq -r .proposal)
	for member in bank1 bank2 bank3 shipper2 insurer1 shipper1; do
		[ "$(tidewater proposal "$id" --as $M/bank1 --json | jq -r .state)" = open ] || break
		tidewater vote "$id" yes --as $M/$member --receipt $R/vote-$member.json
	done
	tidewater proposal "$id" --wait --as $M/bank1
}

tidewater credit issue --as $M/bank1 --file samples/credit.txt --number LC-2027-0042 \
	--beneficiary shipper2 --nominated bank2 --expiry 2099-04-30 --tolerance 5 --receipt $R/credit.json
tidewater bill issue --as $M/shipper1 --file samples/bill.json --holder shipper2 --endorsee shipper2 --receipt $R/issue.json
tidewater bill endorse $B --as $M/shipper2 --blank
tidewater bill note $B --as $M/insurer1 --file samples/cover.txt
tidewater credit present $C --as $M/shipper2 --bill $B --amount 100 --original 100 --receipt $R/present.json
tidewater bill issue --as $M/shipper1 --from samples/voyage.jsonl --holder bank3 --blank
tidewater member key add spare/ --as $M/bank2

# More than a log file holds, so that the ledger has an archive and its base has moved. Zeros take no room in git.
head -c 64000 /dev/zero >zeros
for _ in {1..200}; do tidewater record put filler --value-file zeros --as $M/insurer1; done

tidewater node add n4 --dir net --owner shipper2
pass nodes --add net/nodes/n4 --retire n1

# A clean stop puts all that is above into the state store and the archive.
tidewater down --dir net
tidewater up --dir net

tidewater credit refuse $C --as $M/bank1
tidewater credit honour $C --as $M/bank1 --receipt $R/honour.json
tidewater bill certify $B --as $M/insurer1 --receipt $R/certify.json
tidewater bill pledge $B --as $M/bank1
tidewater credit settle $C --as $M/bank1
tidewater bill release $B --as $M/bank1 --to bank1:customer-7
tidewater bill surrender $B --as $M/bank1
tidewater bill accept $B --as $M/shipper1 --receipt $R/accept.json
tidewater record put policy "in force" --as spare/ --receipt $R/record.json

tidewater credit issue --as $M/bank2 --file samples/credit.txt --number SOLD --beneficiary shipper2 --nominated bank1 --expiry 2099-04-30
tidewater credit present bank2/SOLD --as $M/shipper2 --percent 100
tidewater credit honour bank2/SOLD --as $M/bank1
tidewater credit dispute bank2/SOLD --as $M/bank2 --receipt $R/dispute.json
tidewater credit reimburse bank2/SOLD --as $M/bank2 --receipt $R/reimburse.json
tidewater bill issue --as $M/shipper1 --file samples/cover.txt --number LAST --holder bank2 --blank
tidewater bill surrender shipper1/LAST --as $M/bank2
pass member --remove shipper1 --successor shipper1=shipper2
tidewater bill accept shipper1/LAST --as $M/shipper2 --in-name-of shipper1 --receipt $R/successor.json

tidewater anchor --as net/auditors/auditor1 --out stored/anchor.json
tidewater export --as net/auditors/auditor1 --out stored/export --node n2

# A kill leaves the rest in the log alone.
sleep 2
kill -9 "$(cat net/nodes/n2/pid)"
tidewater down --dir net
tidewater audit stored/export --genesis net/genesis.json --json >stored/audit.json
cp -R net/genesis.json net/nodes/n2/data samples/bill.json stored/

# Every node loses the first entries, so that a new export has a gap.
for file in net/nodes/*/data/ledger/archive/+(0)-*.pack; do dd if=/dev/zero of="$file" bs=100 count=1 conv=notrunc; done
tidewater up --dir net
until tidewater status --as $M/bank1 | grep 'No node in reach holds entries 0 to 31'; do sleep 0.2; done
R=. pass loss 0-31 # these receipts are past the first export
tidewater export --as net/auditors/auditor1 --out stored/export-with-gap
