// Requests that wait for an unreachable region fill a gateway's router, which then refuses a healthy database of its own region.
// --control keeps the other region running under the same load.
import { Cluster, createUuid, sleep } from './history_cluster.mjs';

const REMOTE_DATABASE_COUNT = 6000, DURATION_S = 20;
const REMOTE_COMMITS_PER_S = Number(process.env.REMOTE_COMMITS_PER_S ?? 2000), VALUE_BYTES = Number(process.env.VALUE_BYTES ?? 1000);
const cluster = await new Cluster().startCluster(['--regions', 3, '--rtt-ms', 150, '--set', `memory_mib = ${process.env.MEMORY_MIB ?? 512}`, '--set', 'disk_reserve_mib = 64']);
const [gateway] = cluster.nodes, remoteRegion = cluster.regions[2];
const databases = [{ name: 'local', home_region: gateway.region }, ...Array.from({ length: REMOTE_DATABASE_COUNT }, (_, index) => ({ name: `remote-${index}`, home_region: remoteRegion }))];
const creation = await cluster.sendRequest(gateway, 'POST', '/v1/databases', { databases }, { timeoutMs: 60000 });
if (creation.code !== 200) { console.log('set-up failed:', creation); process.exit(2); }
const createHeaders = async (scope) => ({ authorization: `Bearer ${(await cluster.sendRequest(gateway, 'POST', '/v1/tokens', { databases: [scope], access: 'write' })).body.token}` });
// Several tokens share the remote load, so that no token's share of the gateway is the limit.
const [localHeaders, ...remoteHeaders] = await Promise.all(['local', ...Array(10).fill('remote-*')].map(createHeaders));
if (!process.argv.includes('--control')) await Promise.all(cluster.nodes.filter((node) => node.region === remoteRegion).map((node) => cluster.stopNode(node)));

const createBundle = () => ({ request_id: createUuid(), mutations: [{ op: 'set', key: ['item'], value: { string: 'x'.repeat(VALUE_BYTES) } }] });
const counts = { local: {}, remote: {} }, requests = [];
let refusalMessage;
function countReply(group, body) {
  const label = body.reason ?? body.status ?? 'no reply';
  counts[group][label] = (counts[group][label] ?? 0) + 1;
  if (group === 'local') refusalMessage ??= body.message;
}
// Both loads have a fixed rate, and send each request once.
for (let step = 0, startMs = Date.now(); step < DURATION_S * 20; step++) {
  await sleep(startMs + step * 50 - Date.now());
  const lines = Array.from({ length: REMOTE_COMMITS_PER_S / 20 }, () => JSON.stringify({ database: `remote-${Math.floor(Math.random() * REMOTE_DATABASE_COUNT)}`, commit: createBundle() }));
  requests.push(cluster.sendRequest(gateway, 'POST', '/v1/batch', lines.join('\n'), { headers: remoteHeaders[step % remoteHeaders.length], handleLine: (line) => line && countReply('remote', JSON.parse(line).body) }));
  requests.push(sleep(Math.random() * 50).then(() => cluster.sendRequest(gateway, 'POST', '/v1/databases/local/commit', createBundle(), { headers: localHeaders })).then((reply) => countReply('local', reply.body)));
}
await Promise.all(requests);
console.log(`databases of ${remoteRegion}: ${JSON.stringify(counts.remote)}`);
if (refusalMessage) console.log(`first refusal of the local database: ${refusalMessage}`);
console.log(`expected for the local database: {"committed":${DURATION_S * 20}}`);
console.log(`actual:                          ${JSON.stringify(counts.local)}`);
process.exit(counts.local.overloaded ? 1 : counts.local.committed === DURATION_S * 20 ? 0 : 2);
