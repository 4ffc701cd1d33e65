// Polls the status of the cluster and the ranking of its databases. Every value enters the document as a text node.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
/** The serving node waits 2 s for the others. */
const OVERDUE_REPLY_MS = 3000;
const SEARCH_DELAY_MS = 250;
const TOKEN_KEY = "kuroshio-token";

const main = document.querySelector("main");
/** The time at which the shown status arrived. */
let renderedAtMs = 0;
const getElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const findMaximum = (items, getValue) => Math.max(0, ...items.map(getValue));
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatRate = (rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate));
const sleepFor = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const formatMilliseconds = (ms) => `${ms.toFixed(1)} ms`;

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Replaces the children of `element`. Text that is selected in one of their text nodes stays selected. */
function replaceContent(element, children) {
  const selection = getSelection();
  const selectedText = selection.toString().trim();
  const startNode = selectedText && selection.getRangeAt(0).startContainer;
  const nodeText = startNode && element.contains(startNode) && startNode.textContent;
  element.replaceChildren(...children);
  if (!nodeText || !nodeText.includes(selectedText)) return;
  const [walker, offset] = [document.createTreeWalker(element, NodeFilter.SHOW_TEXT), nodeText.indexOf(selectedText)];
  for (let node; (node = walker.nextNode()); ) {
    if (node.data === nodeText) return selection.setBaseAndExtent(node, offset, node, offset + selectedText.length);
  }
}

const createState = (isHealthy, text) => createElement("span", isHealthy ? "healthy" : "unhealthy", text);

/** Draws overlapping bars; `values` maps a class name to a value in 0..=maximum, back to front. */
function createBars(values, maximum) {
  const bars = Object.entries(values).map(([className, value]) => {
    const bar = createElement("span", className);
    bar.style.width = `${(100 * value) / maximum}%`;
    return bar;
  });
  return createElement("div", "bars", ...bars);
}

/** Each column is [heading, class name, function from a row to the cell's content]. */
function renderTable(id, rows, columns, emptyText) {
  const createRow = (tag, getContent) =>
    createElement("tr", "", ...columns.map((column) => createElement(tag, column[1], getContent(column) ?? "–")));
  const head = createElement("thead", "", createRow("th", ([heading]) => heading));
  const body = createElement("tbody", "", ...rows.map((row) => createRow("td", ([, , getCell]) => getCell(row))));
  replaceContent(getElement(id), rows.length > 0 ? [head, body] : [createElement("caption", "muted", emptyText)]);
}

/** Returns the elements of `field` in the statuses of the nodes in `from` that concern the region `to`. */
function listRegionItems(nodes, field, from, to) {
  const items = nodes.filter((node) => node.region === from).flatMap((node) => node.status?.[field] ?? []);
  return items.filter((item) => item.region === to);
}

const sumCommitRates = (nodes) =>
  sumValues(nodes.flatMap((node) => node.status?.latencies ?? []), (latency) => latency.commits_per_s);
const countLeaders = (node) => node.status?.replicas.filter((replica) => replica.role === "leader").length ?? 0;
const isNodeReady = (node) => node.status?.problems.length === 0;
const formatReadyCount = (nodes) => `${nodes.filter(isNodeReady).length} of ${nodes.length}`;

function listRoutes({ regions, nodes }) {
  const pairs = regions.flatMap((from) => regions.map((to, index) => [from.name, to.name, from.rtt_ms[index]]));
  return pairs.flatMap(([from, to, rttMs]) => {
    const latencies = listRegionItems(nodes, "latencies", from, to);
    const rate = sumValues(latencies, (latency) => latency.commits_per_s);
    const [p50Ms, p99Ms] = ["p50_ms", "p99_ms"].map((field) => findMaximum(latencies, (latency) => latency[field]));
    return latencies.length > 0 ? [{ from, to, rate, rttMs: from === to ? 0 : rttMs, p50Ms, p99Ms }] : [];
  });
}

function renderSummary({ regions, nodes }, routes) {
  const remoteRoutes = routes.filter((route) => route.from !== route.to);
  const excessMs = findMaximum(remoteRoutes, (route) => route.p99Ms - route.rttMs);
  const figures = {
    "Commits per second": formatRate(sumCommitRates(nodes)),
    "Rejected / refused per second": ["rejections_per_s", "refusals_per_s"]
      .map((field) => formatRate(sumValues(nodes, (node) => node.status?.[field] ?? 0)))
      .join(" / "),
    "Worst remote p99 minus RTT": remoteRoutes.length > 0 ? formatMilliseconds(excessMs) : "–",
    "Nodes ready": formatReadyCount(nodes),
    "Shards with a leader": formatCount(sumValues(nodes, countLeaders)),
    Regions: formatCount(regions.length),
  };
  const createFigure = ([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
  getElement("summary").replaceChildren(...Object.entries(figures).map(createFigure));
}

function renderLatencies(routes) {
  const maximumMs = findMaximum(routes, (route) => Math.max(route.p99Ms, route.rttMs));
  const labels = ["RTT", "p50", "p99"].map((label) => createElement("span", label.toLowerCase(), label));
  const createChart = ({ rttMs, p50Ms, p99Ms }) => createBars({ p99: p99Ms, p50: p50Ms, rtt: rttMs }, maximumMs);
  renderTable("latencies", routes, [
    ["Client region", "", (route) => route.from],
    ["Home region", "", (route) => route.to],
    ["Commits/s", "number", (route) => formatRate(route.rate)],
    ["RTT", "number", (route) => (route.from === route.to ? null : formatMilliseconds(route.rttMs))],
    ["p50", "number", (route) => formatMilliseconds(route.p50Ms)],
    ["p99", "number", (route) => formatMilliseconds(route.p99Ms)],
    ["p99 − RTT", "number", (route) => formatMilliseconds(route.p99Ms - route.rttMs)],
    [createElement("span", "legend", ...labels), "chart", createChart],
  ], "No commits in the last 5 seconds.");
}

function renderRegions({ regions, nodes }) {
  const rows = regions.map(({ name }) => ({ name, nodes: nodes.filter((node) => node.region === name) }));
  renderTable("regions", rows, [
    ["Region", "", (region) => region.name],
    ["Nodes ready", "", (region) => createState(region.nodes.every(isNodeReady), formatReadyCount(region.nodes))],
    ["Leaders", "number", (region) => formatCount(sumValues(region.nodes, countLeaders))],
    ["Clients’ commits/s", "number", (region) => formatRate(sumCommitRates(region.nodes))],
  ]);
}

function renderLinks({ regions, nodes }) {
  const describeLinks = (from, to) => {
    const links = from === to ? [] : listRegionItems(nodes, "links", from, to);
    const connectedLinks = links.filter((link) => link.is_connected);
    if (connectedLinks.length === 0) return links.length > 0 ? createState(false, "down") : null;
    const computeMean = (field) => sumValues(connectedLinks, (link) => link[field]) / connectedLinks.length;
    const loss = createElement("small", "", ` ${(100 * computeMean("loss_ratio")).toFixed(1)}%`);
    return createElement("span", "", `${formatCount(computeMean("rtt_ms"))} ms`, loss);
  };
  const columns = regions.map((to) => [to.name, "number", (from) => describeLinks(from.name, to.name)]);
  renderTable("links", regions, [["", "", (region) => region.name], ...columns]);
}

function clearDatabases(message) {
  for (const id of ["database-count", "database-note"]) getElement(id).replaceChildren();
  renderTable("databases", [], [], message);
}

function renderDatabases({ databases, match_count, unreachable_nodes }, { search, sort }) {
  const isNameMissing = search && databases[0]?.name !== search;
  const canOmitSizes = unreachable_nodes.length > 0 || databases.some((database) => database.is_size_unknown);
  getElement("database-note").textContent = [
    isNameMissing ? `No database is named “${search}”. The search is case-sensitive.` : "",
    sort === "size" && canOmitSizes ? "A database without a reachable replica has an unknown size, and ranks last." : "",
  ].join(" ").trim();
  const omission = unreachable_nodes.length > 0 ? `; nodes without an answer: ${unreachable_nodes.length}` : "";
  getElement("database-count").textContent = `${databases.length} of ${formatCount(match_count)}${omission}`;
  const maximumCores = findMaximum(databases, (database) => database.used_cores) || 1;
  const formatLatency = (latency) => latency && `${latency.p50_ms.toFixed(1)} / ${formatMilliseconds(latency.p99_ms)}`;
  renderTable("databases", databases, [
    ["Database", "", (database) => database.name],
    ["Leader", "", (database) => database.leader],
    ["CPU cores", "number", (database) => database.used_cores.toFixed(3)],
    ["", "", (database) => createBars({ rate: database.used_cores }, maximumCores)],
    ["Size", "number", (database) => (database.is_size_unknown ? "unknown" : formatBytes(database.size_bytes))],
    ["Traffic/s", "number", (database) => formatBytes(database.traffic_bytes_per_s)],
    ["Commits/s", "number", (database) => formatRate(database.commits_per_s)],
    ["p50 / p99", "number", (database) => formatLatency(database.commit_latency)],
    ["Reads/s", "number", (database) => formatRate(database.reads_per_s)],
    ["p50 / p99", "number", (database) => formatLatency(database.read_latency)],
    ["Rejected/s", "number", (database) => database.rejections_per_s.toFixed(1)],
    ["Refused/s", "number", (database) => database.refusals_per_s.toFixed(1)],
    ["Read replicas", "number", (database) => formatCount(database.read_replicas.length)],
    ["Home region", "", (database) => database.home_region],
  ], "No database was found.");
}

function renderNodes({ nodes }) {
  const describeState = (node) => (!node.status ? "unreachable" : isNodeReady(node) ? "ready" : "not ready");
  const formatStatus = (format) => (node) => (node.status ? format(node.status, node) : null);
  renderTable("nodes", nodes, [
    ["Node", "", (node) => node.name],
    ["Region", "", (node) => node.region],
    ["Zone", "", (node) => node.status?.zone],
    ["State", "", (node) => createState(isNodeReady(node), describeState(node))],
    ["Leaders / replicas", "number", formatStatus((status, node) => `${countLeaders(node)} / ${status.replicas.length}`)],
    ["Clients’ commits/s", "number", formatStatus((_, node) => formatRate(sumCommitRates([node])))],
    ["CPU cores", "number", formatStatus((status) => status.used_cores.toFixed(2))],
    ["Memory", "number", formatStatus((status) => formatBytes(status.memory_bytes))],
    ["Disk free", "number", formatStatus((status) => formatBytes(status.disk.free_bytes))],
    ["Version", "number", (node) => node.status?.version],
  ]);
}

function renderCluster(cluster) {
  const { problems } = cluster;
  const healthText = problems.length === 0 ? "Healthy" : `${problems.length} problem${problems.length > 1 ? "s" : ""}`;
  getElement("health").replaceChildren(createState(problems.length === 0, healthText));
  getElement("source").textContent = `${location.host} · ${new Date().toLocaleTimeString("en-GB")}`;
  for (const id of ["problems", "notices"]) {
    replaceContent(getElement(id), cluster[id].map((message) => createElement("li", "", message)));
  }
  const routes = listRoutes(cluster);
  renderSummary(cluster, routes);
  renderLatencies(routes);
  for (const render of [renderRegions, renderLinks, renderNodes]) render(cluster);
  main.hidden = false;
  renderedAtMs = Date.now();
}

function renderAge() {
  const ageS = Math.round((Date.now() - renderedAtMs) / 1000);
  const textContent = `The figures and states below are outdated: they arrived ${formatCount(ageS)} s ago.`;
  Object.assign(getElement("age"), { textContent, hidden: main.hidden || getElement("error").hidden });
}

/** Returns the message of a refusal, with readable times. */
function describeRefusal({ status }, { message }) {
  const formatExpiry = (_, timeMs) =>
    `expired on ${new Date(Number(timeMs)).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" })}`;
  const advice = status === 503 ? ". Sign in with the admin token, which needs no quorum." : "";
  return message.replace(/(?:has )?passed its expires_at_ms (\d+)/, formatExpiry) + advice;
}

/** Shows `message`, and marks the figures as outdated while there is one. */
function setError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  main.classList.toggle("stale", Boolean(message));
  if (message) getElement("health").replaceChildren();
  renderAge();
}

let polling = new AbortController();
let databasePolling = new AbortController();

function sendRequest(path, token, signal) {
  const headers = { authorization: `Bearer ${token}` };
  return fetch(path, { headers, signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) });
}

/** Polls the ranking that the controls select, in place of the previous one. */
async function pollDatabases(delayMs) {
  databasePolling.abort();
  databasePolling = new AbortController();
  const [{ signal }, token] = [databasePolling, sessionStorage.getItem(TOKEN_KEY)];
  const query = { search: getElement("search").value.trim(), sort: getElement("sort").value };
  clearDatabases("Ranking the databases…");
  for (await sleepFor(delayMs); token && !signal.aborted; await sleepFor(POLL_INTERVAL_MS)) {
    try {
      const response = await sendRequest(`v1/cluster/databases/status?${new URLSearchParams(query)}`, token, signal);
      const body = await response.json();
      if (!response.ok) throw new Error(describeRefusal(response, body));
      renderDatabases(body, query);
    } catch (error) {
      if (signal.aborted) return;
      clearDatabases(`Cannot rank the databases: ${error.message}`);
    }
  }
}

async function pollStatus(token, signal) {
  while (!signal.aborted) {
    // The error of the previous request is more specific.
    const markOverdue = () =>
      signal.aborted || !getElement("error").hidden || setError(`${location.host} has not answered within ${OVERDUE_REPLY_MS} ms.`);
    const overdueTimer = setTimeout(markOverdue, OVERDUE_REPLY_MS);
    try {
      const response = await sendRequest("v1/cluster/status", token, signal);
      const body = await response.json();
      if (response.ok) renderCluster(body);
      if (response.status === 401 || response.status === 403) setToken("");
      setError(response.ok ? "" : describeRefusal(response, body));
    } catch (error) {
      if (!signal.aborted) setError(`Cannot get the status from ${location.host}: ${error.message}`);
    }
    clearTimeout(overdueTimer);
    await sleepFor(POLL_INTERVAL_MS);
  }
}

/** Starts polling with `token`, or shows the form if it is empty. */
function setToken(token) {
  polling.abort();
  polling = new AbortController();
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("token").value = "";
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  for (const id of ["health", "source"]) getElement(id).replaceChildren();
  main.hidden = true;
  setError("");
  if (token) pollStatus(token, polling.signal);
  pollDatabases(0);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  const codePoint = token.match(/[^!-~]/u)?.[0].codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  if (codePoint) setError(`The token contains U+${codePoint}, expected only visible ASCII characters.`);
  else setToken(token);
});
getElement("sign-out").addEventListener("click", () => setToken(""));
for (const id of ["search", "sort"]) getElement(id).addEventListener("input", () => pollDatabases(SEARCH_DELAY_MS));
setInterval(renderAge, 1000);
setToken(sessionStorage.getItem(TOKEN_KEY) ?? "");
