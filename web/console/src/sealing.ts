// What a page says of a sealed document, and the ways to let another member read: a grant and a parcel.
import { type About, Failure, get, type OpenedParcel, type Parcel, post, type Step } from "./api";
import { Dialog } from "./dialog";
import { button, type Content, download, explain, h, notice, quiet } from "./dom";
import { file, member, receiptFile } from "./fields";
import { begin } from "./signing";
import { bytesOf } from "./words";

export interface Sealed {
  id: string;
  sealed_id?: string;
  unreadable?: boolean;
}

export function sealedNotice({ sealed_id, unreadable }: Sealed): Content {
  const advice = "Its number or a customer is hidden from us, and each ~S… only stands for one. Do not pay or release goods on it. Ask a party to grant us its key.";
  return [
    unreadable && notice("warn", "It is sealed, and we cannot read all of it.", advice),
    sealed_id && quiet("Sealed. Members without its key know it as ", h("code", "", sealed_id)),
  ];
}

/** twinOf asks for a document by its number, which fails if its issuer has used that twice. Its sealed id would not show that. */
export async function twinOf(kind: string, { id, sealed_id }: Sealed): Promise<Failure["problem"] | undefined> {
  if (!sealed_id || id === sealed_id) return undefined;
  const failure = await get(`${kind}s/show`, { id }).then(() => undefined, (error: unknown) => error);
  if (failure && !(failure instanceof Failure && failure.problem.status < 500)) throw failure;
  return failure instanceof Failure && failure.problem.rule === "twin" ? failure.problem : undefined;
}

export const twinNotice = (problem?: Failure["problem"]) => problem && explain(new Failure(problem));

const grantForm = { label: "Grant the key", fields: [member("to", "Member that is to read it", { required: true })] };

/** sharingButtons takes the id by which writes name the document. A grant is a note, and is allowed where that is. */
export function sharingButtons(about: About, kind: string, id: string, document: Sealed, steps: Step[]): Content {
  const note = steps.find(({ event }) => event === `${kind}.note`);
  const hasKey = document.sealed_id && document.id !== document.sealed_id;
  const grant = note && hasKey && button(grantForm.label, "small", () => begin(about, `${kind}.grant`, grantForm, { id, for: note.for }));
  return h("div", "row", grant, button("Make a parcel", "small", makeParcel));
}

const parcelFields = [
  member("to", "Member that can open it", { required: true }),
  file("The dossier, or the document", { required: true }),
  receiptFile("The document's receipt", { hint: "A dossier needs none." }),
];

function makeParcel(): void {
  const dialog = new Dialog("Make a parcel");
  void dialog.ask(parcelFields, "Download the parcel", async (parts) => {
    download(`for-${parts.to}.parcel`, bytesOf((await post<Parcel>("parcels/make", parts)).base64 ?? ""));
    dialog.element.close();
  });
}

export function openParcel(): void {
  const dialog = new Dialog("Open a parcel");
  void dialog.ask([file("The parcel", { required: true })], "Open", async (values) => {
    const { document, evidence, is_dossier } = await post<OpenedParcel>("parcels/open", { file: { base64: (values.file as Parcel).base64 } });
    const proof = is_dossier ? "dossier" : "receipt";
    const saver = (what: string, name: string, content?: string | null) => button(`Download the ${what}`, "", () => download(name, bytesOf(content ?? "")));
    dialog.show(
      notice("fine", `It holds a document, with the ${proof} that proves it.`, 'That shows neither who sent it nor who holds a bill now. Use "Check a document" on the page of the bill that you expect.'),
      h("div", "row", dialog.closer("Close"), saver("document", "document", document), saver(proof, `${proof}.json`, evidence)),
    );
  });
}
