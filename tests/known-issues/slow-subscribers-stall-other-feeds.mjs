// Subscribers that stop reading must not delay the feed of another database, nor its read replica.
// 300 streams with 3 tokens stop reading the database "slow". Then the database "game", with its own token, commits events of 150 kB.
// --same-token: all 301 streams share one token, and the event of "game" has 100 kB.
// --one-token: the 300 streams share one token. --small-events: the events of "game" have 2 kB. --control: the 300 streams keep reading.
import http2 from 'node:http2';
import { Cluster, createUuid, sleep, waitUntil } from './cluster.mjs';

const hasFlag = (flag) => process.argv.includes(flag);
const STREAM_COUNT = 300, TOKEN_COUNT = hasFlag('--one-token') ? 1 : 3, TIMEOUT_MS = 15000;
const VALUE_BYTES = hasFlag('--small-events') ? 2000 : hasFlag('--same-token') ? 100000 : 150000;
const SETTINGS = ['memory_mib = 512', 'worker_thread_count = 1', 'disk_reserve_mib = 64', 'read_offload.busy_us_per_s = 100', 'read_offload.server_us_per_s = 100'];
function failSetup(error) { console.log('set-up failed:', error); process.exit(2); }
process.on('uncaughtException', failSetup);

const cluster = await new Cluster().startCluster(['--regions', 1, '--nodes-per-region', 4, ...SETTINGS.flatMap((line) => ['--set', line])]);
const sendRequest = async (...parameters) => (await cluster.sendRequest(cluster.nodes[0], ...parameters)).body;
const sharedToken = hasFlag('--same-token') ? (await sendRequest('POST', '/v1/tokens', { databases: ['*'], access: 'read' })).token : undefined;
const createToken = async (name) => sharedToken ?? (await sendRequest('POST', '/v1/tokens', { databases: [name], access: 'read' })).token;
const describeGame = () => sendRequest('GET', '/v1/databases/game');
async function commitValue(name, valueBytes) {
  const outcome = await sendRequest('POST', `/v1/databases/${name}/commit`, { request_id: createUuid(), mutations: [{ op: 'set', key: ['document'], value: { string: 'x'.repeat(valueBytes) } }] });
  return outcome.status === 'committed' ? outcome.sequence : failSetup(outcome);
}
async function runReader() { for (let count = 0; count < 10000; count++) { await sendRequest('POST', '/v1/databases/game/read', { keys: [['absent']] }); await sleep(5); } }

for (const name of ['slow', 'game']) await sendRequest('PUT', `/v1/databases/${name}`, { home_region: cluster.regions[0] });
runReader();
const gateway = cluster.getNode(await waitUntil(async () => (await describeGame()).read_replicas[0], 20000)) ?? failSetup('no read replica within 20 s');
const openStream = (name, token) => http2.connect(gateway.url).on('error', () => {})
  .request({ ':path': `/v1/databases/${name}/changes?after=0`, authorization: `Bearer ${token}`, accept: 'text/event-stream' }).on('error', () => {}).end();
let receivedSequence = 0;
openStream('game', await createToken('game')).on('data', (chunk) => { for (const [, id] of String(chunk).matchAll(/^id: (\d+)/gm)) receivedSequence = Number(id); });
for (let tokenIndex = 0; tokenIndex < TOKEN_COUNT; tokenIndex++) {
  const token = await createToken('slow');
  for (let index = 0; index < STREAM_COUNT / TOKEN_COUNT; index++) { const stream = openStream('slow', token); if (hasFlag('--control')) stream.resume(); }
}
await sleep(1500);
for (let count = 0; count < 8; count++) { await commitValue('slow', 100000); await sleep(300); }

const sequence = await commitValue('game', VALUE_BYTES), startTime = Date.now();
const isDelivered = await waitUntil(() => receivedSequence >= sequence, TIMEOUT_MS, 5), delayMs = Date.now() - startTime;
await sleep(Math.max(0, 8000 - delayMs));
const { read_replicas: readReplicas } = await describeGame();
console.log(`expected: the event within ${TIMEOUT_MS} ms, and read_replicas [${gateway.name}]`);
console.log(`actual:   ${isDelivered ? 'the event' : 'no event'} after ${delayMs} ms, and read_replicas [${readReplicas}]`);
process.exit(Number(!isDelivered || !readReplicas.length));
