#!/usr/bin/env bash
# Writes VERSION.tar.gz: a whole network that has accepted the release NEXT, and was then killed under load.
# Usage: killed.sh VERSION NEXT SUPPORTS, with that version's tidewater on the PATH.
set -euo pipefail

archive=$PWD/$1.tar.gz M=net/members
cd "$(mktemp -d)"
trap 'tidewater down --dir net; rm -r "$PWD"' EXIT
tidewater up --dir net --nodes 3 --members 6
mkdir receipts

id=$(tidewater propose code --add "$2" --supports "$3" --as $M/bank1 --json | jq -r .proposal)
for member in bank1 bank2 shipper1 shipper2; do
	tidewater vote "$id" yes --as $M/$member --receipt receipts/vote-$member.json
done
echo cargo >bill.txt
tidewater bill issue --number OLD-1 --file bill.txt --holder bank1 --endorsee bank1 --as $M/shipper1 --receipt receipts/issue.json

# The load is light, since every entry takes room in git three times. The loop ends with the network.
tidewater bench --dir net --rate 400 --duration 30s --connections 6 --live 100 >/dev/null 2>&1 &
bench=$!
for i in {1..1000}; do tidewater record put "r$i" "$i" --as $M/insurer1 --receipt "receipts/r$i.json" --timeout 1s || break; done >/dev/null &
sleep 2
kill -9 $(cat net/nodes/*/pid) $bench
wait

tar --owner=0 --group=0 -cf - \
	$(find net receipts -type f ! -name pid ! -name log | sort) | gzip -9 >"$archive"
