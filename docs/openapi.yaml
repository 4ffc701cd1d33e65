openapi: 3.1.0
info:
  title: Kuroshio
  version: "1"
  description: One-shot transactions on multi-region databases. api.md explains the semantics, limits and reasons.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:4500
security:
  - bearer: []

paths:
  /v1/databases/{name}/commit:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: commitBundle
      summary: Applies a bundle atomically, at most once per request id.
      parameters: [$ref: "#/components/parameters/Incarnation", $ref: "#/components/parameters/Trace"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Bundle"}}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/requests/{request_id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: request_id, in: path, required: true, schema: {$ref: "#/components/schemas/RequestId"}}
    get:
      operationId: lookUpRequest
      parameters: [$ref: "#/components/parameters/Incarnation"]
      summary: Returns the recorded outcome, or 404 not_seen. Changes nothing.
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/move:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: moveDatabase
      parameters: [$ref: "#/components/parameters/Revision", $ref: "#/components/parameters/Incarnation"]
      summary: Starts an online move. It has ended once the database's moving_to is null.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [home_region]
              properties:
                home_region: {type: string}
                survive: {type: string, enum: [zone, region]}
      responses:
        "202":
          description: The move is recorded, or the database already has this placement.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, moving_to]
                properties: {name: {type: string}, moving_to: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/erase:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: eraseRange
      summary: Removes the values of a range from the recorded outcomes. It changes no key.
      parameters: [$ref: "#/components/parameters/Incarnation"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [request_id, range]
              properties:
                request_id: {$ref: "#/components/schemas/RequestId"}
                range: {$ref: "#/components/schemas/Range", unevaluatedProperties: false}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/cancel:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: cancelRequest
      summary: Returns the recorded outcome. If there is none, records a cancellation.
      parameters: [$ref: "#/components/parameters/Incarnation"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/read:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: readEntries
      parameters: [$ref: "#/components/parameters/Incarnation", $ref: "#/components/parameters/Trace"]
      summary: Reads keys and ranges from one snapshot.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReadRequest"}}}
      responses:
        "200":
          description: One result per key and per range.
          headers:
            Kuroshio-Gateway: {$ref: "#/components/headers/Gateway"}
            Kuroshio-Preferred-Gateway: {$ref: "#/components/headers/PreferredGateway"}
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/incarnation:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: getIncarnation
      summary: Returns the incarnation that has the name.
      responses:
        "200":
          description: No deletion of this incarnation has returned.
          content: {application/json: {schema: {$ref: "#/components/schemas/IncarnationReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/batch:
    post:
      operationId: runBatch
      summary: Runs up to 1,024 independent calls concurrently.
      requestBody:
        required: true
        description: One call per line, in at most 1 MiB.
        content:
          application/octet-stream: {schema: {type: string, format: binary, description: The same lines as bytes.}}
          application/x-ndjson: {schema: {$ref: "#/components/schemas/BatchCall"}}
      responses:
        "200":
          description: One line per call, sent when its reply is ready. The first line can be empty.
          headers:
            Kuroshio-Client-Address: {$ref: "#/components/headers/ClientAddress"}
            Kuroshio-Gateway: {$ref: "#/components/headers/Gateway"}
          content:
            application/octet-stream: {schema: {type: string, format: binary, description: "The same lines as bytes, for generators without NDJSON."}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/BatchReply"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}/changes:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: getChanges
      summary: Returns a page of the change feed, or streams it if the request accepts text/event-stream.
      parameters:
        - name: after
          in: query
          description: The exclusive start, which is a position, a sequence number or now. It is required unless a stream has Last-Event-ID.
          schema: {type: string}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 100000, default: 1000}}
        - {name: wait_ms, in: query, schema: {type: integer, format: int64, minimum: 0, maximum: 60000, default: 0}}
        - {name: prefix, in: query, description: The JSON text of a Key., schema: {type: string}}
        - {name: prefixes, in: query, description: "The JSON text of an array of at most 1,000 Keys.", schema: {type: string}}
        - {name: keys, in: query, description: "The JSON text of an array of at most 1,000 Keys.", schema: {type: string}}
        - {name: omit_empty, in: query, description: Omits the events without a selected change., schema: {type: boolean, default: false}}
        - {name: Last-Event-ID, in: header, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Changes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: getFilteredChanges
      summary: Like getChanges, for a filter that is too long for a URL.
      parameters:
        - {name: after, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 100000, default: 1000}}
        - {name: wait_ms, in: query, schema: {type: integer, format: int64, minimum: 0, maximum: 60000, default: 0}}
        - {name: omit_empty, in: query, schema: {type: boolean, default: false}}
        - {name: Last-Event-ID, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                prefix: {$ref: "#/components/schemas/Key"}
                prefixes: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
                keys: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
      responses:
        "200": {$ref: "#/components/responses/Changes"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    put:
      operationId: putDatabase
      parameters: [$ref: "#/components/parameters/Revision", $ref: "#/components/parameters/Incarnation"]
      summary: Creates a database, or updates the given settings.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings", unevaluatedProperties: false}
      responses:
        "200": {$ref: "#/components/responses/PutDatabase"}
        "201": {$ref: "#/components/responses/PutDatabase"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: describeDatabase
      summary: Returns the settings, placement and size of a database.
      responses:
        "200":
          description: The leader, sequence and size are null while no leader answers.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Definition", type: object]
                type: object
                unevaluatedProperties: false
                required: [moving_to, move_count, revision, incarnation, leader, replicas, read_replicas, sequence, size_bytes, request_bytes, max_request_bytes, feed_bytes, effective_feed_retention_ms, purge_count, erasure_count, partition_count, buffer_bytes, checkpoint_age_ms]
                properties:
                  moving_to: {type: [string, "null"], description: The home region that an unfinished move leads to.}
                  move_count: {type: integer, format: int64, description: "The moves that have begun under this name, also automatic ones."}
                  revision: {type: integer, format: int64, description: "Increases with every creation, deletion and change of the settings."}
                  incarnation: {type: integer, format: int64, description: "0 for the first database of the name, and higher for each later one."}
                  leader: {type: [string, "null"]}
                  replicas: {type: array, items: {type: string}}
                  read_replicas: {type: array, items: {type: string}, description: The nodes whose read replicas have caught up.}
                  sequence: {oneOf: [$ref: "#/components/schemas/LargeInteger", type: "null"]}
                  size_bytes: {type: [integer, "null"], format: int64}
                  request_bytes: {type: [integer, "null"], format: int64}
                  max_request_bytes: {$ref: "#/components/schemas/LargeInteger"}
                  feed_bytes: {type: [integer, "null"], format: int64}
                  purge_count: {type: [integer, "null"], format: int64, description: The purges that have rows left to remove.}
                  erasure_count: {type: [integer, "null"], format: int64, description: The erasures that have stored records left to rewrite.}
                  partition_count: {type: [integer, "null"], format: int64, description: "The partitions that hold its records, or 0 for a database without any."}
                  buffer_bytes: {type: [integer, "null"], format: int64, description: "The size of the writes that its partitions do not have yet."}
                  checkpoint_age_ms: {type: [integer, "null"], format: int64, description: "The age of the oldest of those writes, or 0."}
                  effective_feed_retention_ms: {type: [integer, "null"], format: int64, description: "`feed_retention_ms`, or the shorter time that `max_feed_bytes` leaves"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDatabase
      summary: Deletes a database with all its keys.
      parameters:
        - {name: revision, in: query, required: true, description: A database of another revision is a conflict., schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}

  /v1/databases:
    get:
      operationId: listDatabases
      summary: Lists the databases that the token reaches, in name order.
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/DatabaseName"}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: One page. next_after is null on the last one.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [databases, next_after]
                properties:
                  databases: {type: array, items: {$ref: "#/components/schemas/Definition", unevaluatedProperties: false}}
                  next_after: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createDatabases
      summary: Creates or updates many databases. It is not atomic, and is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [databases]
              properties:
                databases:
                  type: array
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/Definition", unevaluatedProperties: false}
      responses:
        "200":
          description: Whether each database was created.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [created]
                properties: {created: {type: array, items: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens:
    post:
      operationId: createToken
      summary: Issues a token. Like all token operations, it requires the admin token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/TokenDefinition"
                - type: object
                  properties:
                    id:
                      description: A random id, with which a second copy of the request is a `conflict`.
                      type: string
                      pattern: "^[0-9a-f]{16}$"
              unevaluatedProperties: false
      responses:
        "201": {$ref: "#/components/responses/IssuedToken"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTokens
      summary: Lists the tokens, without their secrets.
      responses:
        "200":
          description: All tokens.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/TokenRecord", unevaluatedProperties: false}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens/confirm:
    post:
      operationId: confirmTokens
      summary: Verifies that every shard has all earlier rotations and revocations. It changes no token.
      responses:
        "200": {$ref: "#/components/responses/Confirmation"}
        "202": {$ref: "#/components/responses/Confirmation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens/{id}:
    parameters: [$ref: "#/components/parameters/TokenId"]
    get:
      operationId: describeToken
      summary: Describes a token, without its secret.
      responses:
        "200":
          description: The token.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TokenRecord", unevaluatedProperties: false}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      summary: Revokes a token.
      responses:
        "200": {$ref: "#/components/responses/Revocation"}
        "202": {$ref: "#/components/responses/Revocation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens/{id}/rotate:
    parameters: [$ref: "#/components/parameters/TokenId"]
    post:
      operationId: rotateToken
      summary: Replaces a token with one that has the same id and permissions.
      requestBody:
        content:
          application/json:
            schema:
              type: [object, "null"]
              additionalProperties: false
              properties:
                issued_at_ms: {type: integer, format: int64, minimum: 0, description: A token with another issued_at_ms is a conflict. Only the first rotation may omit it.}
      responses:
        "200": {$ref: "#/components/responses/IssuedToken"}
        "202": {$ref: "#/components/responses/IssuedToken"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster:
    get:
      operationId: getTopology
      summary: Returns the regions, nodes and shards. It requires the admin token.
      responses:
        "200": {$ref: "#/components/responses/Topology"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeMembership
      summary: Makes one change to the regions and nodes, and is safe to repeat. It requires the admin token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              maxProperties: 1
              properties:
                add_region:
                  type: object
                  required: [name, rtt_ms]
                  properties: {name: {type: string}, rtt_ms: {type: array, items: {type: number, format: double}}}
                add_node:
                  type: object
                  additionalProperties: false
                  required: [name, region, zone, peer_address, client_url, disk, core_count]
                  properties:
                    name: {type: string}
                    region: {type: string}
                    zone: {type: string}
                    peer_address: {type: string}
                    client_url: {type: string}
                    disk: {$ref: "#/components/schemas/LargeInteger"}
                    core_count: {type: integer, format: int64, minimum: 1}
                drain_node: {type: string}
                resume_node: {type: string}
                remove_node: {type: string}
                retire_region: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Topology"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/confirm:
    post:
      operationId: confirmCopies
      summary: Verifies that every node has all earlier changes to the catalog. It requires the admin token.
      responses:
        "200": {$ref: "#/components/responses/Confirmation"}
        "202": {$ref: "#/components/responses/Confirmation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Enables the protocol version that every node has, or names the other nodes in a 409. It requires the admin token.
      responses:
        "200":
          description: The two versions are equal if no node reports a later one.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [previous_version, cluster_version, unconfirmed_nodes]
                properties:
                  previous_version: {type: integer, format: int64}
                  cluster_version: {type: integer, format: int64}
                  unconfirmed_nodes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/regions/{region}/databases:
    get:
      operationId: listRegionDatabases
      summary: Names the databases that the retirement of a region affects. It requires the admin token.
      parameters: [{name: region, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Those with all replicas there, those that move from or to such a shard (`outgoing` if from it), and the region-survivable ones.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [lost, moving, outgoing, surviving]
                properties:
                  lost: {type: array, items: {$ref: "#/components/schemas/DatabaseName"}}
                  moving: {type: array, items: {$ref: "#/components/schemas/DatabaseName"}}
                  outgoing: {type: array, items: {$ref: "#/components/schemas/DatabaseName"}}
                  surviving: {type: array, items: {$ref: "#/components/schemas/DatabaseName"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/select-copy:
    post:
      operationId: selectCopy
      summary: Serves one of the two diverged copies of a database after a lost move. It requires the admin token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [database, shard]
              properties:
                database: {$ref: "#/components/schemas/DatabaseName"}
                shard: {type: string}
                database_id:
                  type: string
                  description: The decimal id of a database whose creation the catalog has lost. It gets the unused name `database`.
      responses:
        "200":
          description: The shard serves the database.
          content: {application/json: {schema: {type: object, additionalProperties: false}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/status:
    get:
      operationId: getClusterStatus
      summary: Surveys all nodes. It requires monitor access to every database.
      responses:
        "200": {$ref: "#/components/responses/ClusterStatus"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster/databases/status:
    get:
      operationId: rankDatabases
      summary: Ranks the databases by their recent use. It requires monitor access to every database.
      parameters:
        - {name: search, in: query, schema: {type: string, maxLength: 128}, description: A case-sensitive part of the name. A whole name is listed first.}
        - {name: sort, in: query, schema: {type: string, enum: [cpu, size, traffic, commits, reads, rejections, refusals], default: cpu}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
      responses:
        "200":
          description: The highest of the matching databases. The figures lack the shares of unreachable_nodes.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [databases, match_count, unreachable_nodes]
                properties:
                  databases: {type: array, items: {$ref: "#/components/schemas/RankedDatabase"}}
                  match_count: {type: integer, format: int64}
                  unreachable_nodes: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/node/status:
    get:
      operationId: getNodeStatus
      summary: Returns this node's health and load. It requires monitor access to every database.
      parameters:
        - name: Kuroshio-Node-Proof
          in: header
          description: "Required with the admin token, for every status and for all metrics, while the node reaches no shard with a quorum. It is the proof of forceRecovery with the text `status` as the body. The 503 without it has the nonce in Kuroshio-Node-Nonce."
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}
        default: {$ref: "#/components/responses/Error"}

  /v1/node/force-recovery:
    post:
      operationId: forceRecovery
      summary: Stops this node's wait for absent nodes; see runbook.md for the risk. It requires the admin token, and answers 409 if one of them answers the node.
      parameters:
        - name: Kuroshio-Node-Proof
          in: header
          description: "Required while the node reaches no shard with a quorum: in hexadecimal, the HMAC-SHA256 of the status's override_nonce followed by the body. The key is the DER form of the node's node.key."
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [absent_nodes]
              properties:
                absent_nodes: {type: array, items: {type: string}}
                accept_data_loss: {type: boolean, description: Whether replicas continue although they lack commits or a majority. It requires shards.}
                shards: {type: array, items: {type: string}, description: "The shards to override, by default all. Two replicas that do not know each other as voters must not both be overridden."}
                replace_voters: {type: boolean, description: "Whether this node's replicas continue those shards that have no voter left, empty if it has lost them too. It requires accept_data_loss."}
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}
        default: {$ref: "#/components/responses/Error"}

  /v1/node/faults:
    put:
      operationId: injectFaults
      summary: Replaces this node's injected faults. It requires the admin token and testing.allow_fault_injection.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                blocked_peers: {type: array, items: {type: string}}
                send_delay_ms: {type: integer, format: int64, minimum: 0, maximum: 65535}
                fsync_stall_ms: {type: integer, format: int64, minimum: 0}
                clock_offset_ms: {type: integer, format: int64}
                resets_time: {type: boolean}
                is_writer_paused: {type: boolean}
                failed_stage: {enum: [sequencer, writer, null]}
                blocks_event_loops: {type: boolean}
                blocks_shard_loop: {type: boolean}
                busy_turn_ms: {type: integer, format: int64, minimum: 0, maximum: 65535}
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: getLiveness
      summary: Answers while the process runs.
      security: []
      responses:
        "200":
          description: The process runs.
          headers:
            kuroshio-penalty-ms:
              description: The time that a client adds to this request's latency when it compares gateways.
              schema: {type: integer, format: int64, minimum: 0}
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [status], properties: {status: {type: string, enum: [ok]}}}

  /readyz:
    get:
      operationId: getReadiness
      summary: Answers 200 once the node has caught up, and 503 with the cause before.
      security: []
      responses:
        "200":
          description: The node is ready.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [status], properties: {status: {type: string, enum: [ready]}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the node's metrics. It requires monitor access to every database, except on `kuroshio dev`.
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  parameters:
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/DatabaseName"}}
    Revision:
      name: revision
      in: query
      description: The request is a conflict unless the database that had this revision exists. With 0, a PUT only creates.
      schema: {type: integer, format: int64, minimum: 0}
    Incarnation:
      name: incarnation
      in: query
      description: The request is a conflict in any other database of the name. After a recreation, string ids, UUIDv7s from before it, updates and moves require it.
      schema: {type: integer, format: int64, minimum: 0}
    Trace: {name: trace, in: query, description: Adds a Server-Timing header that shows where the request waited., schema: {type: boolean}}
    TokenId: {name: id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}

  headers:
    Gateway: {description: "The id of the answering node, if it names preferred gateways.", schema: {type: integer, format: int64}}
    ClientAddress: {description: "The address from which the node got the request, unless it has no_http_proxy. A refusal excludes an effect only if this is absent or the client's own.", schema: {type: string}}
    PreferredGateway: {description: "The id of the database's preferred gateway, if it has one.", schema: {type: integer, format: int64}}

  responses:
    Outcome:
      description: The final outcome, which is not necessarily committed.
      headers:
        Kuroshio-Gateway: {$ref: "#/components/headers/Gateway"}
        Kuroshio-Preferred-Gateway: {$ref: "#/components/headers/PreferredGateway"}
      content:
        application/json:
          schema: {oneOf: [$ref: "#/components/schemas/Committed", $ref: "#/components/schemas/Rejected"]}
    Error:
      description: An invalid request (400, 413), or a request without a final answer.
      headers:
        Retry-After: {description: Seconds to wait. Present with 429 and 503., schema: {type: integer, format: int64}}
        Kuroshio-Client-Address: {$ref: "#/components/headers/ClientAddress"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Changes:
      description: Consecutive events.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [events, next_after, position]
            properties:
              events: {type: array, items: {$ref: "#/components/schemas/FeedEvent"}}
              next_after: {$ref: "#/components/schemas/LargeInteger"}
              position: {type: string, description: The opaque after of the next request.}
        text/event-stream:
          schema: {type: string, description: "The data of each message is a FeedEvent, or an Error for the type error."}
    PutDatabase:
      description: The database is usable through every node.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [name, home_region, created]
            properties: {name: {type: string}, home_region: {type: string}, created: {type: boolean}}
    Deletion:
      description: No node returns the rows any more, so unconfirmed_nodes is empty.
      content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}
    Revocation:
      description: With status 202, unconfirmed_nodes is not empty and the request can be repeated.
      content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
    Confirmation:
      description: With status 202, unconfirmed_nodes is not empty and the request can be repeated.
      content: {application/json: {schema: {$ref: "#/components/schemas/Confirmation"}}}
    IssuedToken:
      description: The only copy of the token.
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/TokenRecord", type: object]
            type: object
            unevaluatedProperties: false
            required: [token]
            properties: {token: {type: string}, unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}}
    Topology:
      description: The regions, nodes and shards, each by its id.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: true
            required: [regions, nodes, removed_nodes, shards]
            properties:
              regions: {type: object, additionalProperties: {type: object, additionalProperties: true, required: [name, rtt_ms]}}
              nodes: {type: object, additionalProperties: {type: object, additionalProperties: true, required: [spec, is_draining, is_dead]}}
              removed_nodes: {type: array, items: {type: integer, format: int64}}
              shards: {type: object, additionalProperties: {type: object, additionalProperties: true, required: [id, survive, state, members]}}
    NodeStatus:
      description: The status of the serving node.
      content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}
    ClusterStatus:
      description: The cluster is healthy if problems is empty.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [problems, notices, cluster_version, regions, nodes]
            properties:
              problems: {type: array, items: {}}
              notices: {type: array, items: {type: string}}
              cluster_version: {type: [integer, "null"], format: int64}
              regions: {type: array, items: {type: object, additionalProperties: true, required: [name, rtt_ms]}}
              nodes:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [name, region, status, error]
                  properties:
                    name: {type: string}
                    region: {type: string}
                    status: {oneOf: [$ref: "#/components/schemas/NodeStatus", type: "null"]}
                    error: {type: [string, "null"]}

  schemas:
    RankedDatabase:
      type: object
      additionalProperties: false
      required: [name, leader, used_cores, size_bytes, feed_bytes, traffic_bytes_per_s, commits_per_s, reads_per_s, rejections_per_s,
        refusals_per_s, commit_latency, read_latency, read_replicas]
      properties:
        name: {type: string}
        home_region: {type: string}
        leader: {type: [string, "null"]}
        used_cores: {type: number}
        size_bytes: {type: integer, format: int64}
        feed_bytes: {type: integer, format: int64}
        is_size_unknown: {type: boolean, description: Whether both sizes are 0 only because no replica has reported them.}
        traffic_bytes_per_s: {type: number}
        commits_per_s: {type: number}
        reads_per_s: {type: number}
        rejections_per_s: {type: number}
        refusals_per_s: {type: number}
        commit_latency: {oneOf: [$ref: "#/components/schemas/LatencyPercentiles", type: "null"]}
        read_latency: {oneOf: [$ref: "#/components/schemas/LatencyPercentiles", type: "null"]}
        read_replicas: {type: array, items: {type: string}}
    LatencyPercentiles:
      type: object
      additionalProperties: false
      required: [p50_ms, p99_ms]
      properties: {p50_ms: {type: number}, p99_ms: {type: number}}
    NodeStatus:
      type: object
      additionalProperties: true
      properties: {name: {type: string}, zone: {type: string}, is_serving: {type: boolean}}
      required: [name, zone, version, protocol_version, min_protocol_version, cluster_version, is_serving, problems, warnings,
        used_cores, memory_bytes, disk, replicas, links, detours, latencies, databases]
    DatabaseName: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}
    RequestId: {type: string, minLength: 1, maxLength: 128, description: At most 128 bytes; preferably a UUIDv7.}
    Versionstamp: {type: string, pattern: "^[0-9a-f]{20}$"}
    Base64: {type: string, contentEncoding: base64}
    LargeInteger:
      description: A signed 64-bit integer. Replies write a magnitude above 2^53 - 1 as a string.
      oneOf: [{type: integer, format: int64}, {type: string, pattern: "^-?[0-9]+$"}]
    TtlMs: {type: integer, format: int64, minimum: 1, maximum: 3153600000000}

    Key: {type: array, items: {$ref: "#/components/schemas/KeyPart"}}
    KeyPart:
      oneOf:
        - type: string
        - type: boolean
        - {type: number, format: double, minimum: -9007199254740991, maximum: 9007199254740991}
        - type: object
          additionalProperties: false
          minProperties: 1
          maxProperties: 1
          properties:
            bigint: {type: string, pattern: "^-?[0-9]+$"}
            bytes: {$ref: "#/components/schemas/Base64"}
            number: {type: string, description: A float that a bare number cannot denote.}

    Value:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        int: {$ref: "#/components/schemas/LargeInteger"}
        string: {type: string}
        json: {}
        bytes: {$ref: "#/components/schemas/Base64"}
        v8: {$ref: "#/components/schemas/Base64"}

    Entry:
      type: object
      additionalProperties: false
      required: [key, value, versionstamp]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        versionstamp: {$ref: "#/components/schemas/Versionstamp"}
        expires_at_ms: {$ref: "#/components/schemas/LargeInteger"}

    Range:
      type: object
      # Generators would turn an anyOf into a union of untyped objects.
      if: {required: [prefix]}
      else: {required: [start, end]}
      properties:
        prefix: {$ref: "#/components/schemas/Key"}
        start: {$ref: "#/components/schemas/Key"}
        end: {$ref: "#/components/schemas/Key"}

    Bundle:
      type: object
      additionalProperties: false
      required: [request_id]
      properties:
        request_id: {$ref: "#/components/schemas/RequestId"}
        checks: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Check"}}
        mutations: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Mutation"}}
        read: {$ref: "#/components/schemas/ReadRequest", description: A strong read that follows the outcome.}
        rows: {type: object, maxProperties: 100, additionalProperties: {$ref: "#/components/schemas/Key"}, description: The keys that expressions read.}
        parameters: {type: object, maxProperties: 255, additionalProperties: {}, description: The data that expressions read.}
        let:
          type: array
          maxItems: 255
          items: {type: array, minItems: 2, maxItems: 2, items: {type: string}}
          description: Pairs of a name and an expression.

    Expression: {type: string, maxLength: 1024, description: The subset of CEL that docs/reference/expressions.md describes.}
    ComputedFields:
      type: object
      additionalProperties: false
      description: A mutation has its value, amount or score either here or as a literal.
      properties:
        key_suffix: {$ref: "#/components/schemas/Expression"}
        amount: {$ref: "#/components/schemas/Expression"}
        score: {$ref: "#/components/schemas/Expression"}
        int: {$ref: "#/components/schemas/Expression"}
        string: {$ref: "#/components/schemas/Expression"}
        json: {$ref: "#/components/schemas/Expression"}
        copy: {type: string, description: The name of a row.}

    Check:
      oneOf:
        - $ref: "#/components/schemas/VersionstampCheck"
        - $ref: "#/components/schemas/EqualityCheck"
        - $ref: "#/components/schemas/AtLeastCheck"
        - $ref: "#/components/schemas/AtMostCheck"
        - $ref: "#/components/schemas/RangeCheck"
        - $ref: "#/components/schemas/CountCheck"
        - $ref: "#/components/schemas/ExpressionCheck"
    ExpressionCheck:
      type: object
      additionalProperties: false
      required: [expression]
      properties:
        expression: {$ref: "#/components/schemas/Expression"}
    VersionstampCheck:
      type: object
      additionalProperties: false
      required: [key, versionstamp]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        versionstamp: {type: [string, "null"], pattern: "^[0-9a-f]{20}$"}
    EqualityCheck:
      type: object
      additionalProperties: false
      required: [key, equals]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        equals: {$ref: "#/components/schemas/Value"}
    AtMostCheck:
      type: object
      additionalProperties: false
      required: [key, at_most]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        at_most: {$ref: "#/components/schemas/LargeInteger"}
    AtLeastCheck:
      type: object
      additionalProperties: false
      required: [key, at_least]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        at_least: {$ref: "#/components/schemas/LargeInteger"}
        at_most: {$ref: "#/components/schemas/LargeInteger"}
    RangeCheck:
      type: object
      additionalProperties: false
      required: [range_token]
      properties:
        range_token: {type: string}
    CountCheck:
      type: object
      additionalProperties: false
      required: [range, count_at_most]
      properties:
        range: {$ref: "#/components/schemas/Range", unevaluatedProperties: false}
        count_at_most: {type: integer, format: int64, minimum: 0, maximum: 9999}

    Mutation:
      oneOf:
        - $ref: "#/components/schemas/SetMutation"
        - $ref: "#/components/schemas/DeleteMutation"
        - $ref: "#/components/schemas/RangeMutation"
        - $ref: "#/components/schemas/AddMutation"
        - $ref: "#/components/schemas/MinMaxMutation"
        - $ref: "#/components/schemas/PushMutation"
        - $ref: "#/components/schemas/PopMutation"
        - $ref: "#/components/schemas/PatchMutation"
        - $ref: "#/components/schemas/SetScoreMutation"
        - $ref: "#/components/schemas/RemoveScoreMutation"
        - $ref: "#/components/schemas/ClaimMutation"
        - $ref: "#/components/schemas/ReturnMutation"
      discriminator:
        propertyName: op
        mapping:
          set: "#/components/schemas/SetMutation"
          delete: "#/components/schemas/DeleteMutation"
          delete_range: "#/components/schemas/RangeMutation"
          purge_range: "#/components/schemas/RangeMutation"
          erase: "#/components/schemas/RangeMutation"
          add: "#/components/schemas/AddMutation"
          min: "#/components/schemas/MinMaxMutation"
          max: "#/components/schemas/MinMaxMutation"
          push: "#/components/schemas/PushMutation"
          pop: "#/components/schemas/PopMutation"
          patch: "#/components/schemas/PatchMutation"
          set_score: "#/components/schemas/SetScoreMutation"
          remove_score: "#/components/schemas/RemoveScoreMutation"
          claim: "#/components/schemas/ClaimMutation"
          return: "#/components/schemas/ReturnMutation"
    SetMutation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [set]}
        key: {$ref: "#/components/schemas/Key"}
        value: {$ref: "#/components/schemas/Value"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        expires_at_ms: {type: integer, format: int64, minimum: 0, description: "A Unix time, in place of ttl_ms."}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    DeleteMutation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [delete]}
        key: {$ref: "#/components/schemas/Key"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    RangeMutation:
      type: object
      additionalProperties: false
      required: [op, range]
      properties:
        op: {type: string, enum: [delete_range, purge_range, erase]}
        range: {$ref: "#/components/schemas/Range", unevaluatedProperties: false}
        if: {$ref: "#/components/schemas/Expression", description: Only for delete_range.}
    AddMutation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [add]}
        key: {$ref: "#/components/schemas/Key"}
        amount: {$ref: "#/components/schemas/LargeInteger"}
        min: {$ref: "#/components/schemas/LargeInteger"}
        max: {$ref: "#/components/schemas/LargeInteger"}
        clamp: {type: boolean, default: false}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    MinMaxMutation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [min, max]}
        key: {$ref: "#/components/schemas/Key"}
        amount: {$ref: "#/components/schemas/LargeInteger"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    PushMutation:
      type: object
      additionalProperties: false
      required: [op, prefix]
      properties:
        op: {type: string, enum: [push]}
        prefix: {$ref: "#/components/schemas/Key"}
        delay_ms: {type: integer, format: int64, minimum: 0, description: "Only a claim takes the entry, once this time has passed."}
        value: {$ref: "#/components/schemas/Value"}
        ttl_ms: {$ref: "#/components/schemas/TtlMs"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    PopMutation:
      type: object
      additionalProperties: false
      required: [op, prefix, count]
      properties:
        op: {type: string, enum: [pop]}
        prefix: {$ref: "#/components/schemas/Key"}
        count: {type: integer, format: int64, minimum: 1, maximum: 1000}
        min_count: {type: integer, format: int64, minimum: 0, description: The default is count.}
        into: {$ref: "#/components/schemas/Key"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    PatchMutation:
      type: object
      additionalProperties: false
      required: [op, key, patch]
      properties:
        op: {type: string, enum: [patch]}
        key: {$ref: "#/components/schemas/Key"}
        patch: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/PatchOperation"}}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    SetScoreMutation:
      type: object
      additionalProperties: false
      required: [op, prefix, member]
      properties:
        op: {type: string, enum: [set_score]}
        prefix: {$ref: "#/components/schemas/Key"}
        member: {$ref: "#/components/schemas/KeyPart"}
        score: {$ref: "#/components/schemas/LargeInteger"}
        mode: {type: string, enum: [set, max, min, add], default: set}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    RemoveScoreMutation:
      type: object
      additionalProperties: false
      required: [op, prefix, member]
      properties:
        op: {type: string, enum: [remove_score]}
        prefix: {$ref: "#/components/schemas/Key"}
        member: {$ref: "#/components/schemas/KeyPart"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    ClaimMutation:
      type: object
      additionalProperties: false
      required: [op, prefix, count, lease_ms]
      properties:
        op: {type: string, enum: [claim]}
        prefix: {$ref: "#/components/schemas/Key"}
        count: {type: integer, format: int64, minimum: 1, maximum: 1000}
        min_count: {type: integer, format: int64, minimum: 0, description: The default is count.}
        lease_ms: {$ref: "#/components/schemas/TtlMs"}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}
    ReturnMutation:
      type: object
      additionalProperties: false
      required: [op, compute]
      properties:
        op: {type: string, enum: [return]}
        if: {$ref: "#/components/schemas/Expression"}
        compute: {$ref: "#/components/schemas/ComputedFields"}

    JsonPointer: {type: string, pattern: "^(/([^/~]|~[01])*)*$"}
    Decimal: {oneOf: [{type: number, format: double}, {type: string}], description: "A JSON number, or its text."}
    PatchOperation:
      oneOf:
        - $ref: "#/components/schemas/ValueOperation"
        - $ref: "#/components/schemas/RemoveOperation"
        - $ref: "#/components/schemas/TransferOperation"
        - $ref: "#/components/schemas/IncrementOperation"
      discriminator:
        propertyName: op
        mapping:
          add: "#/components/schemas/ValueOperation"
          replace: "#/components/schemas/ValueOperation"
          test: "#/components/schemas/ValueOperation"
          remove: "#/components/schemas/RemoveOperation"
          move: "#/components/schemas/TransferOperation"
          copy: "#/components/schemas/TransferOperation"
          increment: "#/components/schemas/IncrementOperation"
    ValueOperation:
      type: object
      additionalProperties: false
      required: [op, path]
      properties:
        op: {type: string, enum: [add, replace, test]}
        path: {$ref: "#/components/schemas/JsonPointer"}
        value: {}
        compute: {$ref: "#/components/schemas/Expression", description: In place of the value of an add or replace.}
    RemoveOperation:
      type: object
      additionalProperties: false
      required: [op, path]
      properties: {op: {type: string, enum: [remove]}, path: {$ref: "#/components/schemas/JsonPointer"}}
    TransferOperation:
      type: object
      additionalProperties: false
      required: [op, path, from]
      properties:
        op: {type: string, enum: [move, copy]}
        path: {$ref: "#/components/schemas/JsonPointer"}
        from: {$ref: "#/components/schemas/JsonPointer"}
    IncrementOperation:
      type: object
      additionalProperties: false
      required: [op, path]
      properties:
        op: {type: string, enum: [increment]}
        path: {$ref: "#/components/schemas/JsonPointer"}
        amount: {$ref: "#/components/schemas/Decimal"}
        min: {$ref: "#/components/schemas/Decimal"}
        max: {$ref: "#/components/schemas/Decimal"}
        compute: {$ref: "#/components/schemas/Expression", description: In place of amount.}

    Committed:
      type: object
      additionalProperties: false
      required: [status, sequence, versionstamp, time_ms, results]
      properties:
        status: {type: string, enum: [committed]}
        sequence: {$ref: "#/components/schemas/LargeInteger"}
        versionstamp: {$ref: "#/components/schemas/Versionstamp"}
        time_ms: {type: integer, format: int64}
        read: {$ref: "#/components/schemas/ReadReply"}
        read_error: {$ref: "#/components/schemas/Error"}
        erased: {type: boolean, description: Present and true if a result is erased.}
        results:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              erased: {type: boolean, description: "Present and true if an erasure has removed the value, the score or some entries."}
              skipped: {type: boolean, description: Present and true if the condition was false.}
              value: {$ref: "#/components/schemas/Value"}
              key: {$ref: "#/components/schemas/Key"}
              score: {$ref: "#/components/schemas/LargeInteger"}
              entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}

    Rejected:
      type: object
      additionalProperties: false
      required: [status, sequence, time_ms, reason, failed_checks]
      properties:
        status: {type: string, enum: [not_committed]}
        sequence: {$ref: "#/components/schemas/LargeInteger"}
        time_ms: {type: integer, format: int64}
        reason:
          type: string
          enum: [check_failed, cancelled, type_mismatch, overflow, out_of_bounds, too_few_entries, quota_exceeded,
                 result_too_large, key_exists, patch_failed, expression_failed]
        expression: {type: string, description: "With expression_failed, its path, such as mutations[0].if."}
        patch_index: {type: integer, format: int64, description: "With patch_failed, the index of the failed operation."}
        error:
          type: string
          description: The cause of expression_failed or patch_failed.
          enum: [wrong_type, no_such_field, overflow, division_by_zero, too_large, invalid_operand,
                 missing_key, missing_path, test_failed, out_of_bounds, not_a_number]
        mutation_index: {type: integer, format: int64}
        read: {$ref: "#/components/schemas/ReadReply"}
        read_error: {$ref: "#/components/schemas/Error"}
        erased: {type: boolean, description: Present and true if a failed check is erased.}
        failed_checks:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [index, entry]
            properties:
              index: {type: integer, format: int64}
              entry: {oneOf: [$ref: "#/components/schemas/Entry", type: "null"]}
              erased: {type: boolean, description: Present and true if an erasure has removed the entry.}

    Error:
      oneOf:
        - $ref: "#/components/schemas/InvalidRequest"
        - $ref: "#/components/schemas/UnknownOutcome"
      discriminator:
        propertyName: status
        mapping:
          not_committed: "#/components/schemas/InvalidRequest"
          unknown: "#/components/schemas/UnknownOutcome"
    InvalidRequest:
      type: object
      additionalProperties: false
      required: [status, reason, message]
      properties:
        status: {type: string, enum: [not_committed]}
        reason: {type: string, enum: [invalid_request]}
        message: {type: string}
    UnknownOutcome:
      type: object
      additionalProperties: false
      required: [status, retryable, reason, message]
      properties:
        status: {type: string, enum: [unknown]}
        retryable: {type: boolean}
        reason:
          type: string
          enum: [invalid_request, unauthenticated, permission_denied, database_not_found, not_seen, token_not_found,
                 route_not_found, method_not_allowed, request_id_conflict, conflict, incarnation_required, request_id_expired,
                 request_id_quota_exceeded, feed_trimmed, overloaded, rate_limited, disk_full, unavailable, timeout]
        message: {type: string}
        oldest_sequence: {$ref: "#/components/schemas/LargeInteger"}
        incarnation: {type: integer, format: int64, description: "The incarnation that has the name, or will have it next."}

    ReadRequest:
      type: object
      additionalProperties: false
      properties:
        keys: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
        ranges:
          type: array
          maxItems: 100
          items:
            allOf: [$ref: "#/components/schemas/Range", type: object]
            type: object
            unevaluatedProperties: false
            properties:
              limit: {type: integer, format: int64, minimum: 1, maximum: 10000}
              reverse: {type: boolean, default: false}
              cursor: {type: [string, "null"]}
              count: {type: boolean, default: false}
        ranks:
          type: array
          maxItems: 1000
          items:
            type: object
            oneOf:
              - additionalProperties: false
                required: [prefix, member]
                properties:
                  prefix: {$ref: "#/components/schemas/Key"}
                  member: {$ref: "#/components/schemas/KeyPart"}
                  around: {type: integer, format: int64, minimum: 0, maximum: 1000}
              - additionalProperties: false
                required: [prefix, start_rank, limit]
                properties:
                  prefix: {$ref: "#/components/schemas/Key"}
                  start_rank: {type: integer, format: int64, minimum: 1}
                  limit: {type: integer, format: int64, minimum: 1, maximum: 10000}
        consistency: {type: string, enum: [strong, eventual], default: strong}
        min_sequence:
          $ref: "#/components/schemas/LargeInteger"
          minimum: 0
          description: The lowest `sequence` that an eventual read accepts. If the database has not reached it, the read is strong.

    RankResult:
      type: object
      additionalProperties: false
      properties:
        score: {$ref: "#/components/schemas/LargeInteger"}
        rank: {type: integer, format: int64}
        members:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [member, score, rank]
            properties:
              member: {$ref: "#/components/schemas/KeyPart"}
              score: {$ref: "#/components/schemas/LargeInteger"}
              rank: {type: integer, format: int64}

    ReadReply:
      type: object
      additionalProperties: false
      required: [sequence, time_ms, position, entries, ranges]
      properties:
        position: {type: string, description: The opaque after from which the feed has every later change.}
        sequence: {$ref: "#/components/schemas/LargeInteger"}
        time_ms: {type: integer, format: int64}
        entries: {type: array, items: {oneOf: [$ref: "#/components/schemas/Entry", type: "null"]}}
        ranks: {type: array, items: {oneOf: [$ref: "#/components/schemas/RankResult", type: "null"]}}
        ranges:
          type: array
          items:
            type: object
            oneOf:
              - additionalProperties: false
                required: [entries, cursor, range_token]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  cursor: {type: [string, "null"]}
                  range_token: {type: string}
              - additionalProperties: false
                required: [count, exact, range_token]
                properties:
                  count: {type: integer, format: int64}
                  exact: {type: boolean}
                  cursor: {type: string}
                  range_token: {type: string}

    OutcomeRequest:
      type: object
      additionalProperties: false
      required: [request_id]
      properties: {request_id: {$ref: "#/components/schemas/RequestId"}}

    IncarnationReply:
      type: object
      additionalProperties: false
      required: [incarnation]
      properties: {incarnation: {type: integer, format: int64, minimum: 0}}

    BatchCall:
      type: object
      additionalProperties: false
      required: [database]
      oneOf: [required: [commit], required: [cancel], required: [lookup], required: [read], required: [get_incarnation]]
      # In Go, a property of this name collides with the getter of incarnation.
      patternProperties: {^get_incarnation$: {type: object, maxProperties: 0}}
      properties:
        database: {$ref: "#/components/schemas/DatabaseName"}
        incarnation: {type: integer, format: int64, minimum: 0}
        commit: {$ref: "#/components/schemas/Bundle"}
        cancel: {$ref: "#/components/schemas/OutcomeRequest"}
        lookup: {$ref: "#/components/schemas/OutcomeRequest"}
        read: {$ref: "#/components/schemas/ReadRequest"}

    BatchReply:
      type: object
      additionalProperties: false
      required: [index, status_code, body]
      properties:
        index: {type: integer, format: int64, minimum: 0}
        status_code: {type: integer, format: int64}
        preferred_gateway: {type: integer, format: int64}
        body:
          anyOf:
            - $ref: "#/components/schemas/Committed"
            - $ref: "#/components/schemas/Rejected"
            - $ref: "#/components/schemas/ReadReply"
            - $ref: "#/components/schemas/IncarnationReply"
            - $ref: "#/components/schemas/Error"

    FeedEvent:
      type: object
      additionalProperties: false
      required: [sequence, versionstamp, time_ms, changes]
      properties:
        sequence: {$ref: "#/components/schemas/LargeInteger"}
        versionstamp: {$ref: "#/components/schemas/Versionstamp"}
        time_ms: {type: integer, format: int64}
        changes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [key, value]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              value: {oneOf: [$ref: "#/components/schemas/Value", type: "null"]}
              expires_at_ms: {$ref: "#/components/schemas/LargeInteger"}

    Settings:
      type: object
      required: [home_region]
      properties:
        home_region: {type: string}
        survive: {type: string, enum: [zone, region]}
        max_size_bytes: {$ref: "#/components/schemas/LargeInteger", minimum: 1}
        max_commits_per_s: {type: [integer, "null"], format: int64, minimum: 1}
        request_retention_ms: {$ref: "#/components/schemas/LargeInteger", minimum: 1}
        feed_retention_ms: {$ref: "#/components/schemas/LargeInteger", minimum: 1}
        max_feed_bytes: {$ref: "#/components/schemas/LargeInteger", minimum: 1}
        initial_sequence: {$ref: "#/components/schemas/LargeInteger", minimum: 0, writeOnly: true}

    Definition:
      allOf: [$ref: "#/components/schemas/Settings", type: object]
      type: object
      required: [name]
      properties:
        name: {$ref: "#/components/schemas/DatabaseName"}
        revision: {type: integer, format: int64, minimum: 0, description: "In a bulk creation, it acts like the query parameter of a PUT."}
        incarnation: {type: integer, format: int64, minimum: 0, description: Likewise.}

    UnconfirmedNodes: {type: array, items: {type: string}, description: The nodes that have not confirmed the change.}
    Deletion:
      type: object
      additionalProperties: false
      required: [deleted, unconfirmed_nodes]
      properties: {deleted: {type: boolean}, unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}}
    Revocation:
      type: object
      additionalProperties: false
      required: [revoked, unconfirmed_nodes]
      properties: {revoked: {type: boolean}, unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}}
    Confirmation:
      type: object
      additionalProperties: false
      required: [unconfirmed_nodes]
      properties: {unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}}

    TokenDefinition:
      type: object
      required: [databases, access]
      properties:
        databases:
          description: Database names, or prefixes that end in an asterisk.
          type: array
          minItems: 1
          maxItems: 100
          items: {type: string}
        access: {type: string, enum: [monitor, read, write, admin]}
        description: {type: string, maxLength: 256}
        expires_at_ms: {type: integer, format: int64, description: "The Unix time from which the token is invalid, at most 100 years ahead."}

    TokenRecord:
      allOf: [$ref: "#/components/schemas/TokenDefinition", type: object]
      type: object
      required: [id, description, issued_at_ms]
      properties:
        id: {type: string}
        issued_at_ms: {type: integer, format: int64}
