import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { checkDocument } from "../src/document.js";
import { checksum, maxDocumentBytes } from "../src/index.js";
import { documents } from "./documents.js";
import { outcome } from "./support.js";

test("checksums", async (t) => {
  for (const [name, file, expected] of documents) {
    await t.test(name, () => {
      if (expected === "refused") return assert.throws(() => checksum(file), { reason: "document" });
      const hashed = expected === "bytes" ? file : expected.form;
      assert.deepEqual(Buffer.from(checksum(file)), createHash("sha256").update(hashed).digest());
    });
  }
});

test("the example of docs/documents.md", () => {
  const salt = Buffer.from("6761e8e698c6185fc7dca853bbb61a82744887b02d1068b3d3c0c736b4cfef8f", "hex");
  const commitment = Buffer.from("61d334efa5fdf0013133f6ab44139afc84925108375074cd3e1b02f52af0665e", "hex");
  checkDocument(Buffer.from(`{"b": 1.50, "a": "é"}`), salt, [commitment]);
  assert.throws(() => checkDocument(Buffer.from(`{"b": 1.51, "a": "é"}`), salt, [commitment]), { reason: "document" });
});

test("each file of a presentation matches alone, unless its salt is withheld", () => {
  const vectors = JSON.parse(readFileSync("../../document/testdata/files.json", "utf8"));
  const judge = (file: string, salt: Buffer, event = "credit present") =>
    outcome(() => checkDocument(Buffer.from(file), salt, [Buffer.from(vectors.commitment, "hex")], event));
  const whole = Buffer.from(vectors.salt, "base64");
  for (const [index, file] of (vectors.files as string[]).entries()) {
    assert.deepEqual(
      [judge(file, whole), judge(`${file}!`, whole), judge(file, whole, "bill issue")],
      ["valid", "document", "not-compared"],
    );
    assert.equal(judge(file, whole.subarray(64)), "document");
    for (const [opened, salt] of (vectors.salt_of_file as string[]).entries()) {
      assert.equal(judge(file, Buffer.from(salt, "base64")), opened === index ? "valid" : "not-compared");
    }
  }
});

test("a file past the limit is refused", () => {
  assert.throws(() => checksum(new Uint8Array(maxDocumentBytes + 1)), /larger than 64 MiB/);
});
