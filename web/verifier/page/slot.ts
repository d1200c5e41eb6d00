import { maxDossierBytes } from "../src/index.js";
import { element, visible } from "./element.js";

/** Says that a chosen file is no longer what it was. A browser then refuses to read it until it is chosen again. */
export class Unreadable extends Error {}

/** A place on the page for one file. */
export class Slot {
  private file?: File;

  constructor(id: string, title: string, hint: string, changed: () => void) {
    const input = Object.assign(element("input", ""), { id, type: "file", title: "" });
    const chosen = element("span", "chosen");
    const remove = Object.assign(element("button", "", "Remove"), { type: "button", ariaLabel: `Remove the ${id}` });
    const label = element("label", "", element("strong", "", title), element("small", "", hint), chosen, input);
    document.getElementById("files")!.append(element("div", "slot", label, remove));

    const hold = (file?: File) => {
      this.file = file;
      chosen.textContent = file ? visible(file.name) : "Drop a file here, or choose one";
      remove.hidden = !file;
    };
    input.addEventListener("change", () => {
      hold(input.files?.[0]);
      // An input that kept the path would tell of no change when the same path, with other contents, is given again.
      input.value = "";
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
    const file = this.file;
    try {
      // A slice of no bytes is never looked up on the disk, so an empty file is read whole.
      return file && new Uint8Array(await (file.size > 0 ? file.slice(0, most) : file).arrayBuffer());
    } catch {
      throw new Unreadable(`${file!.name} has changed since it was chosen, or cannot be read. Choose it again.`);
    }
  }
}
