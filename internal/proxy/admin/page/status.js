// Draws status.json twice a second. Names come from clients, so everything is
// added as text nodes and never parsed as HTML.

const pollMillis = 500;
const chartMillis = 60_000;
const byId = (id) => document.getElementById(id);
const count = (n) => Math.round(n).toLocaleString("en-US");
const percent = (part, whole) => (whole > 0 ? `${Math.round((100 * part) / whole)}%` : "–");
const duration = (ns) => (ns < 1e9 ? `${count(ns / 1e6)} ms` : `${(ns / 1e9).toFixed(1)} s`);

const states = {
  serving: ["Serving", "good"],
  holding: ["No primary: holding statements", "bad"],
  switching: ["Switchover: holding new transactions", "warn"],
  paused: ["Paused", "warn"],
  draining: ["Draining", "warn"],
  unreachable: ["This proxy does not answer", "bad"],
};

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// show leaves an unchanged part alone, so that its text can be selected.
function show(id, children) {
  const current = byId(id);
  const next = build(current.cloneNode(), {}, children);
  if (!next.isEqualNode(current)) current.replaceChildren(...next.childNodes);
}

function bytes(n) {
  const unit = Math.min(4, Math.floor(Math.log2(n || 1) / 10));
  return `${(n / 1024 ** unit).toFixed(unit ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}

function showState(state) {
  const [label, tone] = states[state];
  show("state", [label]);
  byId("state").className = `badge ${tone}`;
  document.title = `Holdfast: ${label}`;
  document.querySelector("main").classList.toggle("stale", state === "unreachable");
}

const tile = (label, value, tone = "") => html("div", {}, html("b", { class: tone }, value), html("small", {}, label));

function showTiles({ totals, samples }) {
  const recent = samples.slice(-8);
  const mean = (field) => recent.reduce((sum, s) => sum + s[field], 0) / (recent.length || 1);
  const rate = mean("primary") + mean("replica");
  show("tiles", [
    tile("transactions a second", count(rate)),
    tile("served by replicas", percent(mean("replica"), rate)),
    tile("clients", count(totals.clients)),
    tile("waiting", count(totals.waiting)),
    tile("server connections", `${count(totals.servers)} / ${count(totals.share)}`),
    tile("pinned sessions", count(totals.pinned)),
  ]);
  const outcome = (label, n, tone) => tile(label, count(n), n > 0 ? tone : "");
  show("outcomes", [
    outcome("carried over unseen", totals.rescued, "good"),
    outcome("commits in doubt, settled", totals.settled, "good"),
    outcome("told to retry (40001)", totals.aborted, "warn"),
    outcome("no primary (57P03)", totals.refused, "warn"),
    outcome("unknown (08007)", totals.unknown, "bad"),
    outcome("sessions lost (08006)", totals.sessions_lost, "bad"),
  ]);
}

// roundUp returns 1, 2, 4, 6 or 8 times a power of ten.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= n);
}

function showTraffic({ samples, cluster }) {
  const { width, height } = byId("traffic").getBoundingClientRect();
  const [left, top, bottom] = [52, 18, height - 18];
  const end = samples.length ? Date.parse(samples.at(-1).at) : 0;
  const most = roundUp(Math.max(10, ...samples.map((s) => s.primary + s.replica)));
  const x = (at) => Math.max(left, width - ((end - Date.parse(at)) / chartMillis) * (width - left));
  const y = (rate) => bottom - (rate / most) * (bottom - top);
  const parts = [];
  for (const rate of [0, most / 2, most]) {
    parts.push(svg("line", { x1: left, x2: width, y1: y(rate), y2: y(rate) }),
      svg("text", { x: left - 8, y: y(rate) + 4, "text-anchor": "end" }, count(rate)));
  }
  for (const [place, label, anchor] of [[left, "60 s ago", "start"], [(left + width) / 2, "30 s", "middle"], [width, "now", "end"]]) {
    parts.push(svg("text", { x: place, y: height - 3, "text-anchor": anchor }, label));
  }
  const edge = (rate) => samples.map((s) => `${x(s.at)},${y(rate(s))}`);
  const band = (name, low, high) => svg("polygon", { class: name, points: [...edge(high), ...edge(low).reverse()].join(" ") });
  parts.push(band("primary", () => 0, (s) => s.primary), band("replica", (s) => s.primary, (s) => s.primary + s.replica));
  samples.forEach((s, i) => {
    if (i === 0) return;
    const before = samples[i - 1];
    if (!s.serving) {
      parts.push(svg("rect", { class: "outage", x: x(before.at), width: x(s.at) - x(before.at), y: top, height: bottom - top }));
    }
    if (before.epoch > 0 && s.epoch !== before.epoch) {
      const winner = cluster.failovers?.find((f) => f.epoch === s.epoch)?.to;
      parts.push(svg("line", { class: "outage", x1: x(s.at), x2: x(s.at), y1: 2, y2: bottom }),
        svg("text", { class: "outage", x: x(s.at) - 6, y: 11, "text-anchor": "end" }, winner ? `${winner} took over` : `epoch ${s.epoch}`));
    }
  });
  show("traffic", parts);
}

function nodeCard(node, cluster) {
  const leads = node.name === cluster.primary;
  const following = !leads && node.streaming;
  const tone = leads && cluster.serving ? "primary" : following ? "replica" : "bad";
  let note = node.detail || "not streaming";
  if (leads) note = cluster.serving ? `commits wait for ${cluster.quorum} standby${cluster.quorum === 1 ? "" : "s"}` : node.detail || "not serving";
  if (following) note = `${bytes(node.lag_bytes)} behind · ${node.readable ? "serves reads" : node.region && node.region === cluster.regions?.far ? "far region" : "no reads yet"}`;
  if (node.promotable) note += " · can be promoted";
  const obstacle = node.obstacle ? [html("small", { class: "obstacle" }, `Cannot be promoted: ${node.obstacle}`)] : [];
  const place = leads ? "" : following ? "follower" : "follower detached";
  return html("div", { class: `node ${place}`, "data-name": node.name, "data-role": node.role },
    html("b", {}, node.name), html("span", { class: `badge ${tone}` }, node.role),
    html("small", {}, [node.sql_addr, node.region && `region ${node.region}`, node.zone && `zone ${node.zone}`].filter(Boolean).join(" · ")), html("small", { class: "state" }, note), ...obstacle);
}

function regionNote(regions) {
  if (!regions) return "";
  const { home, far, lag } = regions;
  return ` · home is ${home}` + (lag ? ` · ${far} is ${lag.at_least ? "at least " : ""}${lag.seconds.toFixed(1)} s and ${bytes(lag.bytes)} behind` : "");
}

function showCluster({ cluster, cluster_known }) {
  const leads = (node) => Number(node.name === cluster.primary);
  show("cluster-note", [cluster_known ? `epoch ${cluster.epoch}${regionNote(cluster.regions)}` : "no agent answers; this is the last known state"]);
  byId("topology").classList.toggle("stale", !cluster_known);
  show("topology", (cluster.nodes ?? []).toSorted((a, b) => leads(b) - leads(a)).map((node) => nodeCard(node, cluster)));
  show("failovers", (cluster.failovers ?? []).toReversed().map((f) =>
    html("li", {}, html("b", {}, f.from ? `${f.from} → ${f.to}` : f.to), `, promoted in ${duration(f.took_ns)}`,
      html("small", {}, `${new Date(f.at).toLocaleString()} · epoch ${f.epoch} · ${f.reason}`))));
  show("budget", [`sharing ${count(cluster.budget)} server connections`]);
  showTable("proxies", cluster.proxies, {
    Proxy: (p) => p.name, ...(cluster.proxies?.some((p) => p.zone) && { Zone: (p) => p.zone ?? "" }),
    Busy: (p) => p.busy, Open: (p) => p.held, Wanted: (p) => p.wanted, Share: (p) => p.share,
    "": (p) => html("meter", { value: p.share, max: cluster.budget, "aria-label": "Share of the budget" }),
  });
}

function showTable(id, rows, columns) {
  if (!rows?.length) return show(id, [html("caption", { class: "muted" }, "None.")]);
  const line = (tag, row, content) => html("tr", {}, ...Object.entries(columns).map(([name, get]) =>
    html(tag, { class: typeof get(row) === "number" ? "number" : "" }, content(name, get(row)))));
  show(id, [
    line("th", rows[0], (name) => name),
    ...rows.map((row) => line("td", row, (_, value) => (typeof value === "number" ? count(value) : value))),
  ]);
}

function showStatus(status) {
  showState(status.state);
  show("identity", [`${status.name} · ${status.version}`]);
  showTiles(status);
  showTraffic(status);
  showCluster(status);
  showTable("pools", status.pools, {
    Database: (p) => p.database, User: (p) => p.user, Clients: (p) => p.cl_active + p.cl_waiting,
    Waiting: (p) => p.cl_waiting, "Busy servers": (p) => p.sv_active, "Idle servers": (p) => p.sv_idle,
  });
}

async function fetchStatus() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(3000) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

async function poll() {
  const status = await fetchStatus();
  setTimeout(poll, pollMillis);
  if (status) showStatus(status);
  else showState("unreachable");
}

poll();
