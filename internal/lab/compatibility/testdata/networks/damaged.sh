#!/usr/bin/env bash
# Writes VERSION-damaged.tar.gz: a stopped network that has accepted the release NEXT, and whose history is in the worst
# order from which it can still be made whole. The script knows the archive's files of release 0.3.0.
#
#   - Entries 0 to 31 are lost on every node, and the members have accepted that.
#   - The archive file went missing on every node, and its old copy was later put over the file that stood in for it.
#     Only n3 has kept the remnants, so they are the only home of the entries that were archived in between.
#   - n2 has a further hole, of which it knows.
#
# The folder export/ has the whole history as it was before the last two steps.
# Usage: damaged.sh VERSION NEXT SUPPORTS, with that version's tidewater on the PATH.
set -euo pipefail

archive=$PWD/$1-damaged.tar.gz M=net/members FILE=data/ledger/archive/00000000000000000000.entries
cd "$(mktemp -d)"
trap 'tidewater down --dir net; rm -r "$PWD"' EXIT
tidewater up --dir net --nodes 3 --members 6
mkdir receipts

pass() {
	id=$(tidewater propose "$@" --as $M/bank1 --json | jq -r .proposal)
	for member in bank1 bank2 bank3 shipper2 insurer1 shipper1; do
		[ "$(tidewater proposal "$id" --as $M/bank1 --json | jq -r .state)" = open ] || break
		tidewater vote "$id" yes --as $M/$member --receipt "receipts/$1-$member.json"
	done
}

# fill writes more than a log file holds, so that the entries before it are in the archive alone. Zeros take no room in git.
head -c 64000 /dev/zero >zeros
fill() {
	for _ in {1..200}; do tidewater record put filler --value-file zeros --as $M/insurer1; done >/dev/null
	tidewater record put "$1" filled --as $M/insurer1 --receipt "receipts/$1.json"
}

fill first
echo cargo >bill.txt
tidewater bill issue --number OLD-1 --file bill.txt --holder bank1 --endorsee bank1 --as $M/shipper1 --receipt receipts/issue.json
tidewater member key add spare --as $M/bank2
tidewater member key rotate --as $M/bank3
pass code --add "$2" --supports "$3"
tidewater down --dir net

for node in net/nodes/*; do dd if=/dev/zero of="$node/$FILE" bs=100 count=1 conv=notrunc; done
tidewater up --dir net
until tidewater status --as $M/bank1 | grep 'No node in reach holds entries 0 to 31'; do sleep 0.2; done
pass loss 0-31

for node in n1 n2 n3; do
	mkdir $node
	mv net/nodes/$node/${FILE%entries}* $node
	until [ -e net/nodes/$node/data/ledger/0.missed ]; do sleep 0.2; done
	sleep 8 # for the others to fill it again
done
fill second
fill third
tidewater anchor --as net/auditors/auditor1 --out anchor.json
tidewater export --as net/auditors/auditor1 --out export
tidewater down --dir net

for node in n1 n2 n3; do mv $node/* net/nodes/$node/data/ledger/archive; done
rm net/nodes/n{1,2}/data/ledger/*.remnant
dd if=/dev/urandom of=net/nodes/n2/$FILE bs=100 count=1 conv=notrunc seek=4000000 oflag=seek_bytes
timeout 15 tidewater node run net/nodes/n2 || true

tar --hard-dereference --owner=0 --group=0 -cf - \
	$(find net spare receipts export anchor.json -type f ! -name pid ! -name log | sort) | gzip -9 >"$archive"
