// Headless Chromium for the tests of one file. A test fails on any script error or dialog.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { type Browser, type BrowserContext, chromium, type Page } from "playwright-core";
import type { Gateway } from "./network";

export let browser: Browser;
let mishaps: string[] = [];
const tokens = new WeakMap<Page, string>();

export const launching = {
  executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium || command -v chromium-browser"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
};

before(async () => {
  browser = await chromium.launch(launching);
});

after(() => browser?.close());

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  const found = mishaps;
  mishaps = [];
  assert.deepEqual(found, []);
});

/** openTab opens the console, by default in a browser profile of its own. */
export async function openTab(gateway: Gateway, hash = "", profile?: BrowserContext): Promise<Page> {
  const page = await (profile ?? (await browser.newContext({ viewport: { width: 1200, height: 800 } }))).newPage();
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("dialog", (dialog) => mishaps.push(`a script ran: ${dialog.message()}`));
  page.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && mishaps.push(message.text()));
  await page.goto(`${gateway.url}/${hash}`);
  return page;
}

export async function signIn(gateway: Gateway, token = gateway.token("read"), hash = "", profile?: BrowserContext): Promise<Page> {
  const page = await openTab(gateway, hash, profile);
  tokens.set(page, token);
  await typeToken(page);
  return page;
}

async function typeToken(page: Page): Promise<void> {
  await page.getByLabel("Access token").fill(tokens.get(page)!);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/** reload signs in again too, since a page forgets its token. */
export async function reload(page: Page): Promise<void> {
  await page.reload();
  await typeToken(page);
}

export const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();
export const follow = (page: Page, name: string) => page.getByRole("link", { name, exact: true }).first().click();

/** save presses a button that downloads a file, and returns the file's path in dir. */
export async function save(page: Page, button: string, dir: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: button, exact: true }).last().click()]);
  const path = join(dir, download.suggestedFilename());
  await download.saveAs(path);
  return path;
}

/** picture takes a wide and a narrow screenshot. Neither may scroll sideways, hold an element made from data, or show any green but that of good title. */
export async function picture(page: Page, name: string): Promise<void> {
  assert.equal(await page.locator(":is(main, dialog) :is(img, b, script)").count(), 0);
  assert.deepEqual((await greenTexts(page)).filter((text) => !text.startsWith("This is the bill's live document.")), []);
  for (const [shape, width] of [["narrow", 360], ["wide", 1200]] as const) {
    await page.setViewportSize({ width, height: 800 });
    await page.screenshot({ path: `build/screenshots/${name}-${shape}.png`, fullPage: (await page.locator("dialog").count()) === 0 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, `${name} is wider than a ${shape} window`);
    assert.ok(await page.evaluate(() => [...document.querySelectorAll("dialog")].every((open) => open.scrollWidth === open.clientWidth)), `${name}'s dialog scrolls sideways`);
  }
}

export const at = (kind: string, id: string) => `#document?${new URLSearchParams({ kind, id })}`;
export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

/** fillIn gives each field, by the start of its label, a text, a choice, files' paths on lines of their own, or a tick, and submits the form. */
export async function fillIn(page: Page, values: Record<string, string>): Promise<void> {
  for (const [label, value] of Object.entries(values)) {
    const field = page.locator("dialog").getByLabel(new RegExp(`^${label}`)).first();
    const type = await field.evaluate((control: HTMLInputElement) => control.type);
    await (type === "file" ? field.setInputFiles(value.split("\n")) : type === "checkbox" ? field.press("Space") : type === "select-one" ? field.selectOption(value) : field.fill(value));
  }
  await page.locator("dialog form button.primary").press("Enter");
}

/** dismiss closes the dialog with its own button, which Escape leads to if it does not close the dialog itself. */
export async function dismiss(page: Page): Promise<void> {
  await page.keyboard.press("Escape");
  if (await page.locator("dialog[open]").count()) await page.keyboard.press("Enter");
  await page.locator("dialog").waitFor({ state: "detached" });
}

/** greenTexts returns the text of each element that is written in green, or on green. */
export function greenTexts(page: Page): Promise<string[]> {
  return page.evaluate(() => {
    const isGreen = (colour: string) => {
      const [red = 0, green = 0, blue = 0] = colour.match(/\d+/g)?.map(Number) ?? [];
      return green > red + 5 && green > blue + 5;
    };
    const green = [...document.querySelectorAll("body *")].filter((element) => [getComputedStyle(element).color, getComputedStyle(element).backgroundColor].some(isGreen));
    return green.map((element) => element.textContent ?? "");
  });
}
