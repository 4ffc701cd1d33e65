/* global document */
// Reads the status page in Chromium. Each input line is {"open": {url, token}} or {}; each output line has the page's texts.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const { chromium } = createRequire(`${process.env.KUROSHIO_CHECKOUT}/.test-tools/`)("playwright-core");
const browser = await chromium.launch({ executablePath: process.argv[2] });
let page;
for await (const line of createInterface({ input: process.stdin })) {
  const { open } = JSON.parse(line);
  if (open) {
    await page?.close();
    page = await browser.newPage();
    await page.goto(`${open.url}/status`);
    await page.fill("#token", open.token);
    await page.click("#sign-in button");
  }
  const ids = ["health", "error", "problems", "summary", "nodes"];
  const readTexts = (ids) => Object.fromEntries(ids.map((id) => [id, document.getElementById(id).innerText]));
  console.log(JSON.stringify(await page.evaluate(readTexts, ids)));
}
await browser.close();
