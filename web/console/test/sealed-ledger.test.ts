// The console on a ledger that was founded sealed, as a new one is by default.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { at, sees, signIn } from "./browser";
import { Network, sample } from "./network";

let network: Network;
before(() => void (network = new Network(3, "sealed")));
after(() => network?.close());

test("a party finds a bill by its number alone, and a rival is not told that there is none", async () => {
  const issue = ["bill", "issue", "--file", sample("cover.txt"), "--number", "B-1", "--holder", "bank1:acme", "--blank"];
  const { sealed_id } = network.as<{ sealed_id: string }>("shipper1", ...issue);
  const [party, rival] = await Promise.all([network.gateway("bank1"), network.gateway("bank2")]);

  await sees(await signIn(party, undefined, at("bill", "B-1")), "Issue bill shipper1/B-1 to bank1:acme");
  await sees(await signIn(rival, undefined, at("bill", "B-1")), 'We can read no bill of lading with the number "B-1". If it is sealed');
  await sees(await signIn(rival, undefined, at("bill", "shipper1/B-1")), "that bank2 can read");

  const page = await signIn(rival, undefined, at("bill", sealed_id));
  await sees(page, "It is sealed, and we cannot read all of it.");
  assert.doesNotMatch(await page.innerText("main"), /B-1|acme/);
});
