// Drives the dashboard in Chromium. crates/tutti/tests/end_to_end/dashboard.rs sets a cluster up for each scenario.
// usage: node dashboard.js SCENARIO URL TOKEN [ARGUMENT]

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { request } from "node:http";
import { chromium } from "playwright-core";

const [scenario, url, token, argument] = process.argv.slice(2);
const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage({ viewport: { width: 1440, height: 1000 }, timezoneId: "Asia/Tokyo" });
page.setDefaultTimeout(240_000);
const errors = [];
const origins = new Set();
page.on("pageerror", (error) => errors.push(error));
page.on("request", (request) => origins.add(new URL(request.url()).origin));

const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const count = (selector) => page.locator(selector).count();
const get = async (route) => (await fetch(`${url}/v1/${route}`, { headers: { Authorization: `Bearer ${token}` } })).json();
const answer = (route, json) => page.route(`**/v1/${route}`, (request) => request.fulfill({ json }));

await { troubles, failover, newKeys, sizes, queues, manyQueues, filling }[scenario]();
assert.deepEqual(errors, []);
await browser.close();

/** Batch 1 was cancelled, 2 lost all its workers, 3 lost worker-6 to worker-17, and 4 is held in its first round. */
async function troubles() {
  // Nothing is shown without a token.
  await page.goto(url);
  await page.getByLabel("Token").fill("a guess");
  await page.getByRole("button", { name: "Open" }).click();
  await shows("#health", "Wrong token");
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Open" }).click();

  await shows("#keys", "Insecure");
  await shows("#axis span", "deadline 60 s");
  await shows("#proving", "Batch 4");
  await shows("#coordinators tr", /coordinator-0.*leader/);
  await shows("#ledger-title", "2 of 2 copies work");
  assert.deepEqual([await count("#batches button"), await count("#workers i"), await count("#workers .gone")], [3, 18, 12]);

  // Times are the leader's, in the browser's zone. A batch that ended before midnight has its day too.
  const { stats } = await get("batches/3");
  const time = new Date(stats.ended_unix_ms + 9 * 3_600_000).toISOString().slice(11, 19);
  await shows("#last", new RegExp(`batch 3 at .*${time}`));
  await shows("#batches time", time);

  await timelines();
  await failureBanner();
  await page.locator("#search").fill("worker-5");
  await shows("#roster", "<img/src=x>");
  await shows("#workers .host span", "<img/src=x>");
  assert.deepEqual([await count("#roster tr"), await count("img")], [1, 0]);
  await page.locator("#search").fill("");
  await ceremonyKeys();
  await fleet();

  // When no coordinator answers, the page says so, and does not pass old figures off as live.
  await page.route("**/v1/status", (request) => request.abort());
  await shows("#health", "No coordinator answers");
  await page.locator("main.stale").waitFor();
  assert.deepEqual([...origins], [url], "there are no outside assets");
}

async function timelines() {
  const lost = Array.from({ length: 12 }, (_, k) => `worker-${k + 6}`).join(", ");
  await shows("#events", new RegExp(`12 workers lost on [^:]+: ${lost}\\.`));
  await page.locator("#batches button").nth(1).click();
  await shows("#timeline-title", "Batch 2,");
  await shows("#events", /stood in for \d+ slices? that met a fault/);
  await shows("#events", "round waited for slice");
  const { width } = await page.locator("#timeline").boundingBox();
  await page.locator("#timeline").hover({ position: { x: width - 12, y: 100 } });
  await shows("#tip", " round");
}

async function failureBanner() {
  await shows("#failure", /Batch 1 failed at .* 2 proofs since.*an operator cancelled it/);
  await page.getByRole("button", { name: "Timeline" }).click();
  await shows("#timeline-title", /Batch 1,.*failed/);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await page.reload();
  await shows("#proving", "Batch 4");
  assert(await page.locator("#failure").isHidden());
}

/** The other two kinds of key are real ones, in `troubles` and `newKeys`. */
async function ceremonyKeys() {
  const status = await get("status");
  await answer("status", { ...status, keys: { kind: "ceremony", contributions: 7 } });
  await shows("#keys", "Ceremony keys: 7 contributions");
}

/** A thousand workers in the middle of an upgrade, and 4,096 slices. The answer is a real one, multiplied. */
async function fleet() {
  const snapshot = await get("cluster");
  snapshot.batches[0].slices = Array(4096).fill(snapshot.batches[0].slices[0]);
  for (const [perHost, named] of [[20, 50], [1, 0]]) {
    const worker = (_, k) => ({
      ...snapshot.workers[0], name: `w${k}`, host: `h${Math.floor(k / perHost)}`, release: k < 200 ? "2.0.0" : "1.0.0", kernels: "avx2",
    });
    await answer("cluster", { ...snapshot, workers: Array.from({ length: 1000 }, worker) });
    await shows("#workers h3", `Release 2.0.0 · avx2200 workers on ${200 / perHost} hosts`);
    assert.deepEqual([await count("#workers .host"), await count("#workers .host span")], [1000 / perHost, named]);
    assert((await page.locator("#fleet").boundingBox()).height < 1000, "the fleet fits on a screen");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 1440);
  }
  const zones = ["east-a", "east-b", "east-c"];
  const inZone = (_, k) => ({ ...snapshot.workers[0], name: `w${k}`, host: `h${k}`, zone: k < 126 ? zones[k % 3] : "" });
  await answer("cluster", { ...snapshot, workers: Array.from({ length: 128 }, inZone) });
  for (const zone of zones) await shows("#workers h3", new RegExp(`Zone ${zone} · Release .*42 workers`));
  await shows("#workers h3", /No zone · Release .*2 workers on 2 hosts/);
  await page.locator("#search").fill("east-b");
  await shows("#roster-rest", "30 more");
  await page.locator("#search").fill("");
  await shows("#slice-legend", "4,096 wires");
  await page.locator("#slices").hover();
  await shows("#tip", /Slice [12]\d{3}: 0 of 5 rounds done/);
}

/** Batch 1 is proven under test keys, and the store has another set. `argument` is the program, to change over with. */
async function newKeys() {
  const tutti = (args) => execFileSync(argument, args.split(" "));
  await page.goto(`${url}/#token=${token}`);
  await shows("#key-sets tr", /first.*current/);
  tutti("keys add v2 --force");
  await shows("#key-sets tr", /v2.*next: ready to switch/);
  tutti("keys switch v2");
  tutti("generate --dir . --keys keys/v2 --seed 2 --out batch");
  tutti("submit batch --wait");
  await shows("#key-sets tr", /v2.*current, since batch 2/);
  await shows("#key-sets tr", /first.*previous/);
  await shows("#keys", "Single-party keys");
  await shows("#circuit", "bls12-381 · 8 slices");
  await shows("#batches button:nth-child(2) mark", "new keys");
}

/** Three batches, each of another size than the one before. */
async function sizes() {
  await page.goto(`${url}/#token=${token}`);
  await page.locator("#batches button").nth(2).waitFor();
  const [first, second] = await get("outcomes");
  assert.notEqual(first.key, second.key);
  assert.equal(await count("#batches mark"), 0);
}

/** `default` has two proofs. `inkwell` has one, and its second batch is late. `argument` is a token for `inkwell`. */
async function queues() {
  await page.goto(`${url}/#token=${token}`);
  await shows("#queue-rows tr", /inkwell\s*late/);
  await shows("#queue-rows tr.chosen", /default\s*idle/);
  await shows("#timeline-title", "Batch 2,");
  await shows("#proving", "No batch");

  await page.getByRole("button", { name: "inkwell" }).click();
  await shows("#circuit", "inkwell · random · bls12-381");
  await shows("#timeline-title", "Batch 1,");
  await shows("#axis span", "deadline 1 s");
  assert.equal(await count("#batches button"), 1);

  await page.goto("about:blank");
  await page.goto(`${url}/#token=${argument}&queue=default`);
  await shows("#queue-rows tr.chosen", "inkwell");
  await shows("#timeline-title", "Batch 1,");
  assert.doesNotMatch(await page.locator("body").innerText(), /default/);
}

/** There are 64 queues, and `argument` is the newest. */
async function manyQueues() {
  await page.goto(`${url}/#token=${token}`);
  await shows("#queue-note", "16 of 64 are shown");
  assert.equal(await count("#queue-rows tr"), 16);
  await page.getByLabel("Find a queue").fill(argument);
  await page.getByRole("button", { name: argument }).click();
  await shows("#circuit", `${argument} · random`);
  await page.getByLabel("Find a queue").fill("");
  await shows("#queue-note", "16 of 64 are shown");
  await shows("#queue-rows tr.chosen", argument);
}

/** The file `batch` is one that is split before its seal. `argument` is a token that may submit it. */
async function filling() {
  await page.goto(`${url}/#token=${token}`);
  const upload = request(`${url}/v1/batches`, { method: "POST", headers: { Authorization: `Bearer ${argument}` } });
  upload.on("response", (response) => response.resume());
  upload.write(readFileSync("batch"));
  // The page marks the seal only of a batch that has filled for a while.
  await shows("#proving", /A batch is filling · [2-9].* s · 3 of 4 slices have come/);
  await shows("#slice-legend", /1 still to come.*3 product/);
  upload.end();
  await shows("#events", /sealed after filling for .*, with [1-9]\d?% of its work done/);
  await page.locator("#timeline").hover({ position: { x: 60, y: 100 } });
  await shows("#tip", "the batch was still filling");
}

/** Three coordinators. `argument` has the process ids of the page's own coordinator and of a member of the archive. */
async function failover() {
  await page.goto(`${url}/#token=${token}`);
  await page.locator("#coordinators .dot.good").nth(2).waitFor();
  await page.locator("#coordinators a").nth(2).waitFor();
  await shows("#ledger-title", "4 of 4 copies work · 3 of 3 members work");

  const [coordinator, member] = argument.split(",").map(Number);
  process.kill(coordinator, "SIGKILL");
  await shows("#clock", /moved to coordinator-[12]/);
  await shows("#coordinators tr", /coordinator-0.*not heard from/);
  await shows("#problems", "coordinator-0: not heard from");
  await shows("#coordinators tr", /coordinator-[12].*leader/);
  await shows("#ledger tr", /coordinator-0.*has not answered/);
  process.kill(member, "SIGKILL");
  await shows("#ledger-title", "2 of 3 members work");
  await page.locator("main:not(.stale)").waitFor();

  // A page of another origin may read the API with a token, and nothing else.
  const other = [...origins].find((origin) => origin !== url);
  const attempt = ([path, options]) => fetch(path, options).then(({ status }) => status, () => "blocked");
  const headers = { Authorization: `Bearer ${token}` };
  assert.equal(await page.evaluate(attempt, [`${other}/v1/status`, {}]), 401);
  assert.equal(await page.evaluate(attempt, [`${other}/metrics`, {}]), "blocked");
  assert.equal(await page.evaluate(attempt, [`${other}/v1/batches/1/cancel`, { method: "POST", headers }]), "blocked");
}
