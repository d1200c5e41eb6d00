// Drives the committed page in headless Chromium, as a local file with the network off.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import type { TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { chromium, type Page } from "playwright-core";

/** Opens the page until the test ends, and fails the test on any request, dialog or error. */
export async function openPage(t: TestContext): Promise<Page> {
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const page = await browser.newPage({ offline: true, viewport: { width: 1200, height: 800 } });
  const address = pathToFileURL("verifier.html").href;
  const surprises: string[] = [];
  page.on("request", (request) => request.url() === address || surprises.push(request.url()));
  page.on("dialog", (dialog) => surprises.push(dialog.message()));
  page.on("console", (message) => surprises.push(message.text()));
  page.on("pageerror", (error) => surprises.push(error.message));
  t.after(async () => {
    await browser.close();
    assert.deepEqual(surprises, []);
  });
  await page.goto(address);
  return page;
}

/** Puts files into the slots, empties those given as undefined, and returns the text of the result. */
export async function choose(page: Page, files: Record<string, string | undefined>): Promise<string> {
  for (const [slot, path] of Object.entries(files)) await page.setInputFiles(`#${slot}`, path ?? []);
  return result(page);
}

/** Drops files on the element with an id, such as a slot, and returns the text of the result. */
export async function drop(page: Page, slot: string, ...files: string[]): Promise<string> {
  const browser = await page.context().newCDPSession(page);
  const input = page.locator(`#${slot}`);
  await input.scrollIntoViewIfNeeded();
  const box = (await input.boundingBox())!;
  await input.evaluate((target) => {
    target.removeAttribute("data-dropped");
    target.addEventListener("drop", () => setTimeout(() => target.setAttribute("data-dropped", "")), { once: true });
  });
  const data = { items: [], files, dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"] as const) {
    await browser.send("Input.dispatchDragEvent", { type, x: box.x + 20, y: box.y + 20, data });
  }
  await page.waitForSelector(`#${slot}[data-dropped]`, { state: "attached" });
  return result(page);
}

/** Waits for the verdict, and returns the text of the result. */
export async function result(page: Page): Promise<string> {
  await page.waitForSelector(".verdict:not(.busy)");
  return page.innerText("#result");
}

/** Checks that the page fits a wide and a narrow window, and saves pictures if $SCREENSHOTS names a folder. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  for (const width of [360, 1200]) {
    await page.setViewportSize({ width, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: `${folder}/${name}-${width}.png`, fullPage: true });
  }
}

/** Reports whether the verdict is written in green. */
export function isGreen(page: Page): Promise<boolean> {
  return page.locator(".verdict h2").evaluate((headline) => {
    const [red, green, blue] = getComputedStyle(headline).color.match(/\d+/g)!.map(Number);
    return green! > red! + 20 && green! > blue! + 20;
  });
}
