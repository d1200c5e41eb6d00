import { maxDossierBytes } from "../src/index.js";
import { element, visible } from "./element.js";

/** Says that a slot has no one file to judge, or that its file is no longer what it was when it was chosen. */
export class Unreadable extends Error {}

/** A place on the page for one file. Whatever is put there replaces what it held, even if it is not one file. */
export class Slot {
  private files?: File[];

  constructor(
    id: string,
    private readonly title: string,
    hint: string,
    changed: () => void,
  ) {
    const input = Object.assign(element("input", ""), { id, type: "file", title: "" });
    const chosen = element("span", "chosen");
    const remove = Object.assign(element("button", "", "Remove"), { type: "button", ariaLabel: `Remove the ${id}` });
    const label = element("label", "", element("strong", "", title), element("small", "", hint), chosen, input);
    const card = element("div", "slot", label, remove);
    document.getElementById("files")!.append(card);

    const hold = (files?: File[]) => {
      this.files = files;
      const words = files?.length === 1 ? visible(files[0]!.name) : `${files?.length} files, where one belongs`;
      chosen.textContent = files ? words : "Drop a file here, or choose one";
      remove.hidden = !files;
    };
    input.addEventListener("change", () => {
      hold(input.files?.length ? Array.from(input.files) : undefined);
      // An input that kept the path would tell of no change when the same path, with other contents, is given again.
      input.value = "";
      changed();
    });
    // The input itself would ignore a drop of several files, or of none, and tell nobody.
    card.addEventListener("drop", (drop) => {
      drop.preventDefault();
      hold(Array.from(drop.dataTransfer?.files ?? []));
      changed();
    });
    remove.addEventListener("click", () => {
      hold();
      changed();
      input.focus();
    });
    hold();
  }

  /** By default, reads one byte past the largest limit: enough to refuse a huge file without filling the memory. */
  async read(most = maxDossierBytes + 1): Promise<Uint8Array | undefined> {
    if (this.files && this.files.length !== 1) {
      throw new Unreadable(
        `${this.files.length} files were dropped on "${this.title}". Drop one file there, from a folder.`,
      );
    }
    const file = this.files?.[0];
    try {
      // A slice of no bytes is never looked up on the disk, so an empty file is read whole.
      return file && new Uint8Array(await (file.size > 0 ? file.slice(0, most) : file).arrayBuffer());
    } catch {
      throw new Unreadable(`${file!.name} has changed since it was chosen, or cannot be read. Choose it again.`);
    }
  }
}
