// The fields of a form. Each gives its part of a request's body. None judges what is typed: the gateway does.
import { type Bill, get, type Member, Unsendable } from "./api";
import { button, type Content, h } from "./dom";

export interface Control {
  name: string;
  label: string;
  content: Content;
  read(): object | Promise<object>;
}

/** Field makes a control. Name is that of its value in a request, which the compiler holds to the gateway's API. */
export type Field<Name> = ((members: Member[]) => Control) & { names?: Name };

interface Wording {
  hint?: string;
  required?: boolean;
  /** need says when a field that is not required is needed all the same. */
  need?: string;
}

function labelled(label: string, control: HTMLInputElement | HTMLSelectElement | HTMLTextAreaElement, { hint, required = false, need = "optional" }: Wording): HTMLElement {
  control.required = required;
  return h("label", "", label + (required ? "" : ` (${need})`), control, hint && h("small", "", hint));
}

const unlessEmpty = (name: string, value: string, unit = "") => (value === "" ? {} : { [name]: value + unit });

export function text<const Name extends string>(name: Name, label: string, wording: Wording & { unit?: string } = {}, attributes: Record<string, string> = {}): Field<Name> {
  return () => {
    const input = h("input", { spellcheck: "false", autocomplete: "off", ...attributes });
    const read = () => (input.type === "number" && input.value && !wording.unit ? { [name]: input.valueAsNumber } : unlessEmpty(name, input.value.trim(), wording.unit));
    return { name, label, content: labelled(label, input, wording), read };
  };
}

export function lines<const Name extends string>(name: Name, label: string, wording: Wording): Field<Name> {
  return () => {
    const area = h("textarea", { rows: "3", spellcheck: "false" });
    return { name, label, content: labelled(label, area, wording), read: () => ({ [name]: area.value.split("\n").map((line) => line.trim()).filter(Boolean) }) };
  };
}

/** mergedBills holds each bill to the version that it has when the form is read, which is the one that the preview shows. */
export function mergedBills(label: string, wording: Wording): Field<"merge" | "merge_versions"> {
  return (members) => {
    const typed = lines("merge", label, wording)(members);
    async function read(): Promise<object> {
      const { merge } = typed.read() as { merge: string[] };
      const bills = await Promise.all(merge.map((id) => get<Bill>("bills/show", { id })));
      return { merge: bills.map(({ id }) => id), merge_versions: bills.map(({ version }) => version) };
    }
    return { ...typed, read };
  };
}

export function tick<const Name extends string>(name: Name, label: string): Field<Name> {
  return () => {
    const box = h("input", { type: "checkbox" });
    return { name, label, content: h("label", "tick", box, h("span", "", label)), read: () => ({ [name]: box.checked }) };
  };
}

/** either is a tick with no default, for a choice that must not be made by oversight. */
export function either<const Name extends string>(name: Name, label: string, no: string, yes: string): Field<Name> {
  return () => {
    const choice = h("select", "", new Option("Choose…", ""), new Option(no), new Option(yes));
    return { name, label, content: labelled(label, choice, { required: true }), read: () => ({ [name]: choice.value === yes }) };
  };
}

const inBlank = "In blank: whoever holds it";

export function member<const Name extends string>(name: Name, label: string, wording: Wording = {}): Field<Name> {
  return (members) => {
    const choice = memberChoice(members);
    return { name, label, content: labelled(label, choice, wording), read: () => unlessEmpty(name, choice.value) };
  };
}

const memberChoice = (members: Member[], ...more: Content[]) =>
  h("select", "", new Option("Choose…", ""), more, members.map(({ name, left }) => new Option(left ? `${name} (has left)` : name, name)));

export function party<const Name extends string>(name: Name, label: string, wording: Wording & { orBlank?: boolean } = {}): Field<Name> {
  return (members) => {
    const choice = memberChoice(members, wording.orBlank && new Option(inBlank));
    const customer = h("input", { spellcheck: "false", autocomplete: "off" });
    function read(): object {
      const reference = customer.value.trim();
      if (reference && ["", inBlank].includes(choice.value)) throw new Unsendable(`Choose the member whose customer "${reference}" is, or clear that reference.`);
      return choice.value === inBlank ? { blank: true } : unlessEmpty(name, choice.value, reference && `:${reference}`);
    }
    const parts = [labelled(label, choice, wording), labelled("Its customer", customer, { hint: "An account number, which every member can read unless the document is sealed." })];
    return { name, label, content: h("div", "party", parts), read };
  };
}

const maxFileMiB = 64;

function chosenFiles(name: string, label: string, wording: Wording & { several?: boolean }, convert: (files: File[]) => Promise<object>): Control {
  const input = h("input", { type: "file", multiple: wording.several ? "multiple" : "" });
  async function read(): Promise<object> {
    const files = Array.from(input.files ?? []);
    const names = files.map((file) => file.name).join(" with ");
    if (files.length === 0) return {};
    if (files.reduce((bytes, { size }) => bytes + size, 0) > maxFileMiB * 2 ** 20) throw new Unsendable(`${names} is larger than the limit of ${maxFileMiB} MiB.`);
    return convert(files).catch((cause: Error) => Promise.reject(new Unsendable(`${names} cannot be read (${cause.message}). Choose the file again.`)));
  }
  return { name, label, content: labelled(label, input, wording), read };
}

function base64Of(file: File): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(";base64,")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}

/** A document is sent as its own bytes, which the browser never interprets. */
const encoded = async (file: File) => ({ name: file.name, base64: await base64Of(file) });

export function namedFile<const Name extends string>(name: Name, label: string, wording: Wording = {}): Field<Name> {
  return () => chosenFiles(name, label, wording, async ([chosen]) => ({ [name]: await encoded(chosen!) }));
}

export const file = (label: string, wording?: Wording) => namedFile("file", label, wording);

/** files takes one document or several. */
export function files(label: string, wording: Wording = {}): Field<"file" | "files"> {
  const convert = async (chosen: File[]) => {
    const all = await Promise.all(chosen.map(encoded));
    return all.length === 1 ? { file: all[0] } : { files: all };
  };
  return () => chosenFiles("files", label, { ...wording, several: true }, convert);
}

export function receiptFile(label: string, wording: Wording): Field<"receipt"> {
  return () => chosenFiles("receipt", label, wording, async ([chosen]) => ({ receipt: JSON.parse(await chosen!.text()) as unknown }));
}

/** readAll joins what the controls give. */
export async function readAll(controls: Control[]): Promise<Record<string, unknown>> {
  return Object.assign({}, ...(await Promise.all(controls.map((control) => control.read())))) as Record<string, unknown>;
}

/** newBills asks for a file and some terms of each of any number of bills. */
export function newBills(fields: Field<unknown>[]): Field<"files" | "bills"> {
  return (members) => {
    const [groups, sheets] = [new Set<Control[]>(), h("div", "stack")];
    function add(): void {
      const controls = fields.map((field) => field(members));
      const remove = groups.size > 0 && button("Remove this bill", "small", () => (groups.delete(controls), sheet.remove()));
      const sheet = h("fieldset", "stack", h("legend", "", "New bill"), controls.map(({ content }) => content), remove && h("div", "row", remove));
      groups.add(controls);
      sheets.append(sheet);
    }
    async function read(): Promise<object> {
      const bills = await Promise.all([...groups].map(readAll));
      return { files: bills.map(({ file }) => file), bills: bills.map(({ file: _, ...terms }) => terms) };
    }
    add();
    return { name: "bills", label: "New bill", content: [sheets, h("div", "row", button("Add another new bill", "", add))], read };
  };
}
