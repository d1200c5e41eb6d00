// Awkward files, and how the format treats each: by an RFC 8785 form, as its exact bytes, or not at all.

const text = (content: string) => Buffer.from(content);
const latin1 = (content: string) => Buffer.from(content, "latin1");
const utf16 = (content: string) => Buffer.from(`\uFEFF${content}`, "utf16le");
const nested = (depth: number) => "[".repeat(depth) + "]".repeat(depth);
const plain = `{"a":"é","b":1.5}`;

export const documents: [name: string, file: Buffer, expected: { form: string } | "bytes" | "refused"][] = [
  ["spacing and key order", text(`{"b": 1.50,\r\n\t"a": "\\u00e9"}\n`), { form: plain }],
  ["a UTF-8 mark", text(`\uFEFF${plain}`), { form: plain }],
  ["UTF-16, little-endian", utf16(plain), { form: plain }],
  ["UTF-16, big-endian", utf16(plain).swap16(), { form: plain }],
  [
    "numbers",
    text("[-0, 0e999, 1E21, 0.0000001, 100e-2, 5e-324, 1e20]"),
    { form: "[0,0,1e+21,1e-7,1,5e-324,100000000000000000000]" },
  ],
  ["keys in UTF-16 order", text(`{"\\uFB33":1,"😀":2,"10":3,"9":4}`), { form: `{"10":3,"9":4,"😀":2,"\uFB33":1}` }],
  [
    "keys special to JavaScript",
    text(`{"toJSON":1,"__proto__":{"a":2}}`),
    { form: `{"__proto__":{"a":2},"toJSON":1}` },
  ],
  ["escapes", text(`["\\/\\u001F\\u000a\\u007f\u2028\uFFFD<"]`), { form: `["/\\u001f\\n\x7f\u2028\uFFFD<"]` }],
  ["one key in two objects", text(`{"a": {"a": "a"}, "b": [{"a": ":"}]}`), { form: `{"a":{"a":"a"},"b":[{"a":":"}]}` }],
  ["200 deep", text(` ${nested(200)}`), { form: nested(200) }],
  ["text", text(":20:LC-1\r\n"), "bytes"],
  ["text after a mark", text("\uFEFFtext"), "bytes"],
  ["UTF-16 text", utf16("text"), "bytes"],
  ["binary", latin1("%PDF\xff\xfe\x00"), "bytes"],
  ["a JSON string", text(` "a" `), "bytes"],
  ["two JSON values", text("{} {}"), "bytes"],
  ["two marks", text("\uFEFF\uFEFF{ }"), "bytes"],
  ["a trailing comma", text(`{"a": 1, "a": 2,}`), "bytes"],
  ["UTF-16 with a byte left over", Buffer.concat([utf16("{ }"), text(" ")]), "bytes"],
  ["empty", text(""), "refused"],
  ["a repeated key", text(`{"a": {"b": 1}, "\\u0061": {"b": 1}}`), "refused"],
  ["Latin-1", latin1(`["é"]`), "refused"],
  ["an escaped lone surrogate", text(`{"\\ud800": 1}`), "refused"],
  ["a lone surrogate in UTF-16", utf16(`["\ud800"]`), "refused"],
  ["a rounded integer", text("[9007199254740993]"), "refused"],
  ["a rounded fraction", text("[0.10000000000000001]"), "refused"],
  ["overflow", text("[1e999]"), "refused"],
  ["underflow", text("[1e-999]"), "refused"],
  ["201 deep", text(nested(201)), "refused"],
  ["100,000 deep", text(nested(100_000)), "refused"],
  ["10,000 deep, and never closed", text("[".repeat(10_000)), "bytes"],
  ["10,001 deep, and never closed", text(`{"[":${"[".repeat(10_000)}`), "refused"],
  ["10,001 deep after a slip", text(`[,${"[".repeat(10_001)}`), "bytes"],
  ["an exponent of 400", text(`[0.${"0".repeat(399)}1e400, 0e100000]`), { form: "[1,0]" }],
  ["an exponent of 401", text(`[1${"0".repeat(401)}e-401]`), "refused"],
  ["an overflow behind many zeros", text(`[0.${"0".repeat(10_000)}1e100005]`), "refused"],
  ["a DCSA number that is no string", text(`{"transportDocumentReference":7}`), "refused"],
  ["a DCSA kind that is no flag", text(`{"document":{"isToOrder":0,"transportDocumentReference":null}}`), "refused"],
  ["a kind with no DCSA number", text(`{"document":[],"isToOrder":0}`), { form: `{"document":[],"isToOrder":0}` }],
  [
    "DCSA fields that are null",
    text(`{"isToOrder":null,"transportDocumentReference":null}`),
    { form: `{"isToOrder":null,"transportDocumentReference":null}` },
  ],
];
