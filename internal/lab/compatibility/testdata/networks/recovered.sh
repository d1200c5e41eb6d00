#!/usr/bin/env bash
# Writes VERSION-recovered.tar.gz: a whole network with a recovery behind it, and with an offer and an instruction that still wait.
# Beside it are the order, a receipt that the order made void, a dossier, an export, and profiles of a clerk and a checker.
# From 0.6.0 on the ledger is sealed.
# Usage: recovered.sh VERSION, with that version's tidewater on the PATH.
set -euo pipefail

archive=$PWD/$1-recovered.tar.gz M=net/members
cd "$(mktemp -d)"
trap 'tidewater down --dir net; rm -r "$PWD"' EXIT
tidewater up --dir net --nodes 4 --members 6
mkdir receipts
echo cargo >bill.txt
for number in OLD-1 APPROVED WAITING; do
	tidewater bill issue --number $number --file bill.txt --holder bank1 --endorsee bank1 --as $M/shipper1 --receipt receipts/issue-$number.json
done
tidewater bill issue --number OFFERED --file bill.txt --holder bank3 --endorsee bank3 --as $M/shipper1
for i in {1..10}; do tidewater record put "r$i" "$i" --as $M/insurer1 --receipt "receipts/r$i.json"; done

# Only the nodes that are then destroyed hold the last write.
tidewater member key add spare --as $M/bank2
sleep 1
kill "$(cat net/nodes/n4/pid)"
sleep 1
tidewater record put void void --as spare --receipt void.json
tidewater down --dir net
rm -r net/nodes/n[1-3] net/platform/n[1-3].* spare
tidewater recover --dir net
tidewater up --dir net

tidewater member key add clerk --as $M/bank1
tidewater member key add checker --as $M/bank1
tidewater member key limit 2 --writes bill --as $M/bank1
tidewater member key limit 3 --approves all --as $M/bank1
tidewater member controls --needs-approval bill.transfer --as $M/bank1
for number in WAITING APPROVED; do
	id=$(tidewater bill transfer shipper1/$number --to bank2 --version 1 --as clerk --json | jq -r .instruction) || true
done
tidewater instruction approve "$id" --as checker --receipt receipts/approved.json
tidewater bill offer shipper1/OFFERED --to bank2 --endorse --lapses-after 2160h --as $M/bank3 --receipt receipts/offer.json
tidewater bill dossier --file bill.txt --proof receipts/issue-APPROVED.json --ref stored --out dossier.json --as $M/bank2
tidewater export --as net/auditors/auditor1 --out export
tidewater down --dir net

tar --owner=0 --group=0 -cf - $(find . -type f ! -name pid ! -name log -printf '%P\n' | sort) | gzip -9 >"$archive"
