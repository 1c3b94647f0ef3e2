// Drives the dashboard in Chromium. crates/tutti/tests/end_to_end/dashboard.rs sets the cluster up, and runs this.
// usage: node dashboard.js URL TOKEN

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const [url, token] = process.argv.slice(2);
const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage({ viewport: { width: 1440, height: 1000 } });
page.setDefaultTimeout(60_000);
const [errors, origins] = [[], new Set()];
page.on("pageerror", (error) => errors.push(error));
page.on("request", (request) => origins.add(new URL(request.url()).origin));
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const count = (selector) => page.locator(selector).count();

// Nothing is shown without the token.
await page.goto(url);
await page.getByLabel("Token").fill("a guess");
await page.getByRole("button", { name: "Open" }).click();
await shows("#health", "Wrong token");
await page.getByLabel("Token").fill(token);
await page.getByRole("button", { name: "Open" }).click();

await shows("#leader", "coordinator-0");
await shows("#keys", "Insecure");
await shows("#axis span", "deadline 60 s");
await shows("#proving", "Batch 3");
assert.deepEqual([await count("#batches button"), await count("#slices i"), await count("#workers i")], [2, 4, 6]);

// The last proof's timeline has its stand-ins, and another's is a click away.
await shows("#events", "stood in");
await page.locator("#batches button").first().click();
await shows("#timeline-title", "Batch 1,");
await shows("#events", "round waited for slice");
await page.locator("#timeline").hover({ position: { x: 200, y: 10 } });
await shows("#tip", "Slice 0");

await page.locator("#search").fill("worker-5");
await shows("#roster", "<img/src=x>");
assert.deepEqual([await count("#roster tr"), await count("img")], [1, 0]);

// A thousand workers and 1,024 slices all fit in their panels. The answer is a real one, multiplied.
const snapshot = await (await fetch(`${url}/v1/cluster`, { headers: { Authorization: `Bearer ${token}` } })).json();
const times = (length, items) => Array.from({ length }, (_, k) => items[k % items.length]);
snapshot.workers = times(1000, snapshot.workers);
snapshot.batches[0].slices = times(1024, snapshot.batches[0].slices);
await page.route("**/v1/cluster", (route) => route.fulfill({ json: snapshot }));
for (const [grid, last] of [["#slices", 1023], ["#workers", 999]]) {
  const cell = await page.locator(`${grid} i`).nth(last).boundingBox();
  const frame = await page.locator(grid).locator("..").boundingBox();
  assert(cell.width >= 6 && cell.y + cell.height <= frame.y + frame.height, `${grid} is readable`);
}

// When the coordinator stops answering, the page says so, and does not pass old figures off as live.
await page.route("**/v1/status", (route) => route.abort());
await shows("#health", "does not answer");
await page.locator("main.stale").waitFor();

assert.deepEqual(errors, []);
assert.deepEqual([...origins], [url], "there are no outside assets");
await browser.close();
