// The fields of a form. Each gives its part of a request's body. None judges what is typed: the gateway does.
import { type Member, Unsendable } from "./api";
import { type Content, h } from "./dom";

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
    return { name, label, content: labelled(label, input, wording), read: () => unlessEmpty(name, input.value.trim(), wording.unit) };
  };
}

export function lines<const Name extends string>(name: Name, label: string, wording: Wording): Field<Name> {
  return () => {
    const area = h("textarea", { rows: "3", spellcheck: "false" });
    return { name, label, content: labelled(label, area, wording), read: () => ({ [name]: area.value.split("\n").map((line) => line.trim()).filter(Boolean) }) };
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

export function member<const Name extends string>(name: Name, label: string): Field<Name> {
  return (members) => {
    const choice = memberChoice(members);
    return { name, label, content: labelled(label, choice, {}), read: () => unlessEmpty(name, choice.value) };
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
    const parts = [labelled(label, choice, wording), labelled("Its customer", customer, { hint: "An account number, which every member can read." })];
    return { name, label, content: h("div", "party", parts), read };
  };
}

const maxFileMiB = 64;

function chosenFile(name: string, label: string, wording: Wording, convert: (file: File) => Promise<object>): Control {
  const input = h("input", { type: "file" });
  async function read(): Promise<object> {
    const file = input.files?.[0];
    if (!file) return {};
    if (file.size > maxFileMiB * 2 ** 20) throw new Unsendable(`${file.name} is larger than the limit of ${maxFileMiB} MiB.`);
    return convert(file).catch((cause: Error) => Promise.reject(new Unsendable(`${file.name} cannot be read (${cause.message}). Choose the file again.`)));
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

/** file sends a document's own bytes, which the browser never interprets. */
export function file(label: string, wording: Wording = {}): Field<"file"> {
  return () => chosenFile("file", label, wording, async (chosen) => ({ file: { name: chosen.name, base64: await base64Of(chosen) } }));
}

export function receiptFile(label: string, wording: Wording): Field<"receipt"> {
  return () => chosenFile("receipt", label, wording, async (chosen) => ({ receipt: JSON.parse(await chosen.text()) as unknown }));
}
