#!/usr/bin/env bash
# Writes a stored ledger into the folder stored/. It runs in a folder that holds only samples/.
set -euo pipefail
shopt -s extglob

M=net/members B=shipper1/TWL-2027-000117 C=bank1/LC-2027-0042 R=stored/receipts
mkdir -p $R
tidewater up --clear --dir net --nodes 3 --members 6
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

# The events that the trades above have left out.
O=shipper1/OFFERED K=bank1/CHANGED
seen() { tidewater "$1" show "$2" --as $M/bank1 --json | jq .version; }
tidewater bill issue --as $M/shipper1 --file samples/cover.txt --number OFFERED --holder bank1 --blank
tidewater bill offer $O --to bank2 --as $M/bank1
tidewater bill decline $O --as $M/bank2
tidewater bill offer $O --to bank2 --as $M/bank1
tidewater bill retract $O --as $M/bank1
tidewater bill offer $O --to bank2 --against-payment --as $M/bank1
tidewater bill take $O --as $M/bank2 --version "$(seen bill $O)"
tidewater bill unwind $O --as $M/bank1
tidewater bill unwind $O --as $M/bank2
tidewater bill offer $O --to bank2 --against-payment --as $M/bank1
tidewater bill take $O --as $M/bank2 --version "$(seen bill $O)"
tidewater bill paid $O --as $M/bank1 --receipt $R/paid.json
tidewater bill surrender $O --as $M/bank2
tidewater bill reject $O --as $M/shipper1
echo terms >terms.txt
echo new terms >amended.txt
tidewater credit issue --as $M/bank1 --file terms.txt --number CHANGED --beneficiary shipper2 --advising bank2 --confirming bank3 --expiry 2099-04-30
tidewater credit advise $K --as $M/bank2
tidewater credit confirm $K --as $M/bank3
tidewater credit amend $K --as $M/bank1 --file amended.txt --expiry 2099-05-31 --percent 100
tidewater credit reject $K --as $M/shipper2 --version 4
tidewater credit note $K --as $M/bank2 --file samples/cover.txt
tidewater credit present $K --as $M/shipper2 --percent 10
tidewater credit withdraw $K --as $M/shipper2
tidewater credit cancel $K --as $M/bank1
for member in shipper2 bank3; do
	tidewater credit accept $K --as $M/$member --version "$(seen credit $K)"
done
tidewater credit issue --as $M/bank1 --file terms.txt --number BRIEF --beneficiary shipper2 --expiry "$(date -u -d '3 seconds' +%FT%TZ)"
sleep 4
tidewater credit close bank1/BRIEF --as $M/bank1

# Under dual control one instruction is cancelled, and another approved.
tidewater member key add checker/ --as $M/bank2
tidewater member controls --needs-approval bill.transfer --as $M/bank2
file() { tidewater bill transfer $O --to "$1" --as $M/bank2 --json | jq -r .instruction || true; }
tidewater instruction cancel "$(file bank1)" --as $M/bank2
tidewater instruction approve "$(file bank3:customer-9)" --as checker/ --receipt $R/approved.json
tidewater member controls --needs-approval none --as $M/bank2
tidewater bill surrender $O --for paper --as $M/bank3
tidewater bill accept $O --as $M/shipper1 --receipt $R/paper.json

tidewater bill issue --as $M/shipper1 --file samples/cover.txt --number LAST --holder bank2 --blank
tidewater bill surrender shipper1/LAST --as $M/bank2

# The events of version 6 are played on clear documents, and then on sealed ones.
version6() {
	local bill=shipper1/LOT-$1 credit=bank1/LC-$1 party=shipper2:exporter-$1
	tidewater bill issue --as $M/shipper1 --file samples/cover.txt --number "LOT-$1" --holder "$party" --blank --receipt "$R/issue-$1.json"
	tidewater bill transfer "$bill" --to bank2:nobody --as $M/shipper2
	tidewater bill return "$bill" --as $M/bank2 --receipt "$R/return-$1.json"
	tidewater credit issue --as $M/bank1 --file terms.txt --number "LC-$1" --beneficiary "$party" --nominated bank2 --confirming bank3 --expiry 2099-04-30
	tidewater credit confirm "$credit" --as $M/bank3
	tidewater credit present "$credit" --as $M/shipper2 --bill "$bill" --percent 50 --drawing first
	tidewater credit honour "$credit" --as $M/bank2 --receipt "$R/honour-$1.json"
	tidewater credit reimburse "$credit" --as $M/bank3
	tidewater credit reimburse "$credit" --as $M/bank1 --to-confirmer --receipt "$R/reimburse-$1.json"
	tidewater bill surrender "$bill" --for amendment --as $M/bank1
	tidewater bill replace "$bill" --as $M/shipper1 --file terms.txt --number "LOT-$1-E" --file amended.txt --number "LOT-$1-W" --blank
	for part in E W; do tidewater bill surrender "$bill-$part" --for amendment --as $M/bank1; done
	tidewater bill replace "$bill-E" --merge "$bill-W" --as $M/shipper1 --file terms.txt --number "LOT-$1-M" --blank
	tidewater bill certify "$bill-M" --as $M/bank1 --receipt "$R/certify-$1.json"

	tidewater bill issue --as $M/shipper1 --file samples/cover.txt --number "KEPT-$1" --holder "$party" --blank
	tidewater credit present "$credit" --as $M/shipper2 --bill "shipper1/KEPT-$1" --percent 50 --drawing second
	tidewater credit honour "$credit" --drawing second --as $M/bank2
	tidewater credit dispute "$credit" --drawing second --as $M/bank1
	tidewater credit keep "$credit" --drawing second --as $M/bank2 --receipt "$R/keep-$1.json"
	tidewater credit reimburse "$credit" --drawing second --without-bills --as $M/bank1
}
version6 CLEAR
for member in bank1 bank2 shipper1 shipper2; do tidewater member seal --as $M/$member --receipt $R/seal-$member.json; done
for member in bank3 insurer1; do tidewater member seal --only-read --as $M/$member; done
version6 SEALED
tidewater bill grant shipper1/KEPT-SEALED --to insurer1 --as $M/bank2 --receipt $R/grant.json
tidewater credit grant bank1/LC-SEALED --to insurer1 --as $M/bank1
tidewater member seal --new-seed --as $M/bank1

# A sealed bill takes over a clear one's payment, and is then offered under dual control.
tidewater bill surrender shipper1/KEPT-CLEAR --for amendment --as $M/bank2
tidewater bill replace shipper1/KEPT-CLEAR --as $M/shipper1 --file terms.txt --number SWITCHED --blank
tidewater member seeds --out seeds --as $M/bank2
tidewater member seeds --add seeds --as checker/
tidewater member controls --needs-approval bill.transfer --as $M/bank2
id=$(tidewater bill offer shipper1/SWITCHED --to bank1:buyer --as $M/bank2 --json | jq -r .instruction) || true
tidewater instruction approve "$id" --as checker/ --receipt $R/approved-SEALED.json
tidewater bill take shipper1/SWITCHED --as $M/bank1
pass time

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
