#!/usr/bin/env bash
# Writes VERSION-joined.tar.gz: a stopped network whose n3 lost its disk and came back from a snapshot.
# Usage: joined.sh VERSION, with that version's tidewater on the PATH. To keep the ledger small, that is built with
# one change: the default SnapshotGap is 500 entries.
set -euo pipefail

archive=$PWD/$1-joined.tar.gz M=net/members
cd "$(mktemp -d)"
trap 'tidewater down --dir net; rm -r "$PWD"' EXIT
tidewater up --dir net --nodes 3 --members 6
id=$(tidewater propose code --add 0.2.0 --supports 2 --as $M/bank1 --json | jq -r .proposal)
for member in bank1 bank2 shipper1 shipper2; do tidewater vote "$id" yes --as $M/$member; done
echo cargo >bill.txt
tidewater bill issue --number OLD-1 --file bill.txt --holder bank1 --endorsee bank1 --as $M/shipper1
tidewater bench --dir net --rate 800 --duration 1s --warmup 0 --batch 8 --connections 6 --live 100

kill -9 "$(cat net/nodes/n3/pid)"
sleep 1
rm -r net/nodes/n3/data
tidewater up --dir net
until grep -q 'the history is whole' net/nodes/n3/log; do sleep 0.1; done
grep -q 'installing a verified snapshot' net/nodes/n3/log
tidewater record put after joining --as $M/insurer1
sleep 1
tidewater down --dir net

tar --hard-dereference --owner=0 --group=0 -cf - $(find net -type f ! -name pid ! -name log | sort) | gzip -9 >"$archive"
