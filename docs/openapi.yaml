openapi: 3.1.0
info:
  title: Tutti
  version: "1"
  summary: Batches in, proofs out.
  description: |
    Any coordinator may be asked anything. It answers from the ledger, forwards to the leader, or says 503; no answer
    is stale. Errors are RFC 9457 problem documents whose `detail` says what to do.
  license: { name: MIT, identifier: MIT }
servers:
  - url: /
security:
  - token: []
paths:
  /v1/batches:
    post:
      operationId: submitBatch
      summary: Save a batch and give it the next id
      description: |
        202 means that the batch is on disk and will get an outcome. Any other status means that this request saved
        nothing. If a coordinator cannot learn which is the case, it closes the connection without an answer: send the
        batch again, to any coordinator, with the same `Idempotency-Key`.

        Where the circuit carries a state, a batch fails in its turn unless it starts where the last proof ended. Ids
        are given in the order that uploads end, so wait for a batch's id before you send the one that follows it.
      parameters:
        - name: rewind
          in: query
          description: Prove the batch wherever it starts, as after a reorg. A repeated key keeps its first request's choice.
          schema: { type: boolean, default: false }
        - name: Idempotency-Key
          in: header
          description: A name for this batch. A key seen before gets its first id again, even while new batches are refused.
          schema: { type: string, minLength: 1, maxLength: 255 }
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "202":
          description: Saved. Ids run 1, 2, 3… with no gaps.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Acknowledgement" }
        "400": { $ref: "#/components/responses/Problem", description: The batch is malformed. }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "408": { $ref: "#/components/responses/Problem", description: The upload stalled. }
        "413": { $ref: "#/components/responses/Problem", description: "The batch is over the circuit's capacity, or the coordinator's --batch-max." }
        "422":
          $ref: "#/components/responses/Problem"
          description: The batch is for another circuit, or its key was used for another batch.
        "429": { $ref: "#/components/responses/Retry", description: "The backlog is full, or too many uploads are under way." }
        "503": { $ref: "#/components/responses/Retry", description: "Too few workers, a key that none of them holds, no leader, or no ledger." }
  /v1/batches/{id}:
    get:
      operationId: getBatch
      summary: A batch's state. Once it is published, the answer is its receipt
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: wait
          in: query
          description: >-
            Hold the request until the batch has its outcome, for at most this many seconds (600 at most). The answer is
            503 as soon as this coordinator has not heard from the ledger for 3 s.
          schema: { type: number, minimum: 0 }
      responses:
        "200":
          description: The batch.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Batch" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "404": { $ref: "#/components/responses/Problem", description: The id was never given out. }
        "410": { $ref: "#/components/responses/Problem", description: "The batch's outcome has been pruned, by --keep-outcomes." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/batches/{id}/cancel:
    post:
      operationId: cancelBatch
      summary: Make a batch fail in its turn, and stop the work on it
      description: It is safe to repeat. After 503 or no answer the batch may or may not be cancelled, so ask again.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The batch has no proof and never will have. The cancel is on disk, or the batch has failed already.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Acknowledgement" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "404": { $ref: "#/components/responses/Problem", description: The id was never given out. }
        "409": { $ref: "#/components/responses/Problem", description: The batch's proof is published. }
        "410": { $ref: "#/components/responses/Problem", description: "The batch's outcome has been pruned, by --keep-outcomes." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/batches/{id}/timeline:
    get:
      operationId: getTimeline
      summary: What happened during one of the present leader's last 64 proofs
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: Rounds, slices, stand-ins and workers' troubles, timed from when this leader first heard of the batch.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Timeline" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "404": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/outcomes:
    get:
      operationId: listOutcomes
      summary: The outcomes after an id, in order and with no gaps
      parameters:
        - $ref: "#/components/parameters/After"
        - name: limit
          in: query
          description: At most 1,000 come at once. Ask again after the last, until the list is empty.
          schema: { type: integer, minimum: 0 }
      responses:
        "200":
          description: The outcomes, which are batches that are published or failed.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Batch" } }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "410": { $ref: "#/components/responses/Problem", description: "The first outcome that was asked for has been pruned, by --keep-outcomes." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/outcomes/stream:
    get:
      operationId: followOutcomes
      summary: The outcomes after an id, as server-sent events, for ever
      description: >-
        Each event's `id` is its batch's, and its data an outcome. The stream ends if this coordinator has not heard from
        the ledger for 3 s. Resume it on any coordinator.
      parameters:
        - $ref: "#/components/parameters/After"
        - name: Last-Event-ID
          in: header
          description: Takes the place of `after`.
          schema: { type: integer, minimum: 0 }
      responses:
        "200":
          description: The stream.
          content:
            text/event-stream: {}
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "410": { $ref: "#/components/responses/Problem", description: "The first outcome that was asked for has been pruned, by --keep-outcomes." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/key:
    get:
      operationId: getKey
      summary: The current verifying key, or an earlier one. A verifier should pin its own copy rather than trust this one
      parameters:
        - name: digest
          in: query
          description: An outcome's `key`. The cluster's first key is given even while the ledger is out of reach.
          schema: { type: string, pattern: "^0x[0-9a-f]{64}$" }
      responses:
        "200":
          description: The key. Test keys come with a `Tutti-Warning` header.
          content:
            text/plain:
              schema: { type: string, pattern: "^0x([0-9a-f]{2})*$" }
        "401": { $ref: "#/components/responses/Problem" }
        "404": { $ref: "#/components/responses/Problem", description: "No key has this digest." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys:
    get:
      operationId: listKeys
      summary: Every set of keys that the cluster has had, and how far the workers have got with the next
      responses:
        "200":
          description: The sets.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/KeySets" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys/{name}/add:
    post:
      operationId: addKeys
      summary: Have the workers fetch a set of keys ahead. It takes no batches yet
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters:
        - $ref: "#/components/parameters/KeysName"
      responses:
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "409": { $ref: "#/components/responses/Problem", description: "Two sets are in service, or the name or the keys are known as others." }
        "422": { $ref: "#/components/responses/Problem", description: "The folder holds no keys, or the leader cannot build their circuit." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys/{name}/switch:
    post:
      operationId: switchKeys
      summary: Save new batches under this set, and under the previous one those that do not fit
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters:
        - $ref: "#/components/parameters/KeysName"
        - name: force
          in: query
          description: Switch even if the workers do not hold the keys yet. Batches then wait for them.
          schema: { type: boolean, default: false }
      responses:
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "409": { $ref: "#/components/responses/Problem", description: "The set has not been added." }
        "503": { $ref: "#/components/responses/Retry", description: "The workers do not hold the keys yet, or there is no leader." }
  /v1/keys/{name}/remove:
    post:
      operationId: removeKeys
      summary: Take a set out of service, and off the workers' disks
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters:
        - $ref: "#/components/parameters/KeysName"
      responses:
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "409": { $ref: "#/components/responses/Problem", description: "The set is the current one, or a batch that is saved under it has no outcome yet." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/status:
    get:
      operationId: getStatus
      summary: The cluster's health, from the leader
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Every worker, and every slice of the batches being proven. For the dashboard; its fields may change
      responses:
        "200":
          description: The leader's view.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Snapshot" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/workers/{name}/drain:
    post:
      operationId: drainWorker
      summary: Move a worker's slices to others, and then have it exit
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "202":
          description: The worker is draining.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draining" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "404": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/workers/{name}/revoke:
    post:
      operationId: revokeWorker
      summary: Cut a worker off, and refuse its name for good
      description: >-
        The name need not be in use. It is safe to repeat, and cannot be undone. After 503 or no answer the worker may or
        may not be revoked, so ask again.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The revocation is on disk, and the leader has cut the worker off. The standbys do so within a second.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revoked" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "409": { $ref: "#/components/responses/Problem", description: "4,096 names are revoked already." }
        "503": { $ref: "#/components/responses/Retry" }
  /metrics:
    get:
      operationId: getMetrics
      summary: This coordinator's metrics, for Prometheus
      security: []
      responses:
        "200": { description: The metrics. }
  /healthz:
    get:
      operationId: getLiveness
      summary: Whether this process is alive
      security: []
      responses:
        "200": { description: It is. }
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether this coordinator can use the ledger, for a load balancer
      description: It turns to 503 within 3 s of losing the ledger. A shortage of workers does not change it.
      security: []
      responses:
        "200": { description: It can. }
        "503": { $ref: "#/components/responses/Retry" }
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: This description
      security: []
      responses:
        "200": { description: This file. }
  /:
    get:
      operationId: getDashboard
      summary: The dashboard. It asks for the token
      security: []
      responses:
        "200": { description: A page. }
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        Each token has a role. `read` may use every GET. `submit` may also submit and cancel batches. `admin` may do
        everything. A request beyond its token's role gets 403. When a token is removed, its open connections are closed.
  parameters:
    KeysName:
      name: name
      in: path
      required: true
      description: A folder inside the key store, or `first` for the keys at its top.
      schema: { type: string }
    Id: { name: id, in: path, required: true, schema: { type: integer, minimum: 1 } }
    After: { name: after, in: query, schema: { type: integer, minimum: 0, default: 0 } }
  responses:
    Problem:
      description: The request is at fault, and would get the same answer again.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Retry:
      description: The cluster cannot do this now.
      headers:
        Retry-After:
          required: true
          description: Seconds to wait.
          schema: { type: integer, minimum: 1 }
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
  # The rest is generated from the types in crates/api: UPDATE_OPENAPI=1 cargo test -p tutti-api
  schemas:
    Acknowledgement:
      description: The answer to a submit or a cancel, once it is on disk.
      properties:
        batch_id:
          description: The batch's place in the order. Ids run 1, 2, 3… with no gaps.
          type: integer
      required:
      - batch_id
      type: object
    Batch:
      description: A batch as the cluster reports it. Once it is published, its JSON is a receipt, as docs/protocol/SPEC.md defines one.
      oneOf:
      - description: Saved, and waiting its turn.
        properties:
          state:
            const: accepted
            type: string
        required:
        - state
        type: object
      - description: The oldest batch without an outcome. Workers that have done their part in it may already be on the next.
        properties:
          state:
            const: proving
            type: string
        required:
        - state
        type: object
      - description: Proven. This is an outcome, and never changes.
        properties:
          proof:
            description: The proof, as 0x and lower-case hex.
            type: string
          public_inputs:
            description: The statement's words, each as 0x and lower-case hex.
            items:
              type: string
            type: array
          state:
            const: published
            type: string
        required:
        - state
        - public_inputs
        - proof
        type: object
      - description: Invalid, cancelled, or not starting where the last proof ended. This is an outcome, and never changes.
        properties:
          reason:
            description: Says which. It names the slice and the payment or constraint, or the batch of the last proof.
            type: string
          state:
            const: failed
            type: string
        required:
        - state
        - reason
        type: object
      properties:
        batch_id:
          description: The batch's place in the order.
          type: integer
        key:
          description: The verifying key that its outcome is for, as 0x and the hex of keccak256("tutti/v1/key" ‖ key). It is absent until there is an outcome, and from outcomes of releases that had only one key.
          type:
          - string
          - 'null'
        stats:
          anyOf:
          - $ref: '#/components/schemas/Stats'
          - type: 'null'
          description: What its outcome cost.
      required:
      - batch_id
      type: object
    BatchView:
      description: A batch being proven.
      properties:
        elapsed_ms:
          description: Since its first order.
          type: number
        id:
          description: Its id, once it is saved.
          type:
          - integer
          - 'null'
        job:
          description: Its name since the upload.
          type: integer
        round:
          description: The round under way.
          type: string
        slices:
          description: Each slice, in order.
          items:
            $ref: '#/components/schemas/SliceView'
          type: array
      required:
      - job
      - round
      - elapsed_ms
      - slices
      type: object
    Cause:
      description: Why a slice needed a stand-in.
      oneOf:
      - const: lost
        description: Its worker is gone.
        type: string
      - const: silent
        description: Its worker does not answer, or has hung.
        type: string
      - const: slow
        description: Another worker would end it sooner. This is routine balancing, and the other causes are faults.
        type: string
      - const: doubted
        description: Its worker's word needs a second opinion.
        type: string
    Circuit:
      description: A circuit.
      properties:
        curve:
          description: '`bn254` or `bls12-381`.'
          type: string
        kind:
          description: Which circuit it is, such as `payments`.
          type: string
        params:
          description: The parameters of that kind of circuit.
        shape:
          $ref: '#/components/schemas/Shape'
          description: Its size.
      required:
      - kind
      - curve
      - params
      - shape
      type: object
    Coordinator:
      description: One coordinator.
      properties:
        name:
          description: Its name.
          type: string
        release:
          description: The release of Tutti that it runs.
          type: string
        silent_ms:
          description: How long ago that was. A standby checks in every second.
          type: integer
        up:
          description: Whether the leader has heard from it in the last few seconds.
          type: boolean
        url:
          description: 'Where it serves this API: its `--api-url`.'
          type: string
        workers_linked:
          description: How many workers were connected to it. Workers connect to standbys too.
          type: integer
      required:
      - name
      - url
      - release
      - workers_linked
      - up
      - silent_ms
      type: object
    Credentials:
      description: The cluster's certificates, as the leader sees them.
      properties:
        expires_at:
          description: When the first of the trusted authorities expires, with all its certificates, in seconds since 1970.
          type: integer
        revoked:
          description: The names of the workers that are revoked.
          items:
            type: string
          type: array
        rotating:
          description: Whether both an old and a new authority are trusted.
          type: boolean
        workers_on_old_authority:
          description: The workers that connected with a certificate of the old authority. Finishing the rotation would shut them out.
          items:
            type: string
          type: array
        workers_sharing_a_certificate:
          description: How many workers show the certificate that all shared before each had its own. It lets its holder take any name.
          type: integer
      required:
      - expires_at
      - rotating
      - workers_on_old_authority
      - workers_sharing_a_certificate
      - revoked
      type: object
    Draining:
      description: The answer to a request to drain a worker.
      properties:
        draining:
          description: The worker's name.
          type: string
      required:
      - draining
      type: object
    FetchProgress:
      description: How far the workers have got with a set of keys that they do not prove with now. It prints as a sentence.
      properties:
        name:
          description: The set's name.
          type: string
        problems:
          description: What keeps workers from getting ready.
          items:
            type: string
          type: array
        ready:
          description: Whether the cluster could go over to it without waiting for any key.
          type: boolean
        slices_missing:
          description: The slices whose keys none of the ready workers holds. Null until the leader has opened the set.
          type:
          - integer
          - 'null'
        workers_ready:
          description: The workers that hold their whole share of it.
          type: integer
        workers_wanted:
          description: 'How many must: all that are alive, and no fewer than are needed.'
          type: integer
      required:
      - name
      - ready
      - workers_ready
      - workers_wanted
      - problems
      type: object
    KeyKind:
      description: Who could forge proofs for a set of keys. It prints as a sentence that says so.
      oneOf:
      - description: Anyone.
        properties:
          kind:
            const: test
            type: string
        required:
        - kind
        type: object
      - description: Whoever ran `tutti setup`.
        properties:
          kind:
            const: single_party
            type: string
        required:
        - kind
        type: object
      - description: Only all of a ceremony's contributors together.
        properties:
          contributions:
            description: How many there were.
            type: integer
          kind:
            const: ceremony
            type: string
        required:
        - kind
        - contributions
        type: object
    KeyRole:
      description: What a set of keys is used for.
      oneOf:
      - const: current
        description: A new batch is saved under it, if it fits.
        type: string
      - const: next
        description: Workers fetch it ahead. It takes no batches.
        type: string
      - const: previous
        description: It was current before the last switch, and takes the batches that do not fit the current set.
        type: string
      - const: removed
        description: It is out of service.
        type: string
    KeySet:
      description: One set of keys.
      properties:
        first_batch_id:
          description: The id at which it first took over. No earlier batch is for these keys.
          type:
          - integer
          - 'null'
        insecure:
          description: Whether these are test keys, so that anyone can forge proofs.
          type: boolean
        key:
          description: The digest of its verifying key, as outcomes give it.
          type: string
        name:
          description: Its folder in the key store, or `first` for the set at the top.
          type: string
        role:
          $ref: '#/components/schemas/KeyRole'
          description: What it is used for.
      required:
      - name
      - key
      - role
      - insecure
      type: object
    KeySets:
      description: Every set of keys that a cluster has had.
      properties:
        fetching:
          anyOf:
          - $ref: '#/components/schemas/FetchProgress'
          - type: 'null'
          description: How far they have got with the other set in service, if there are two.
        proving:
          description: The name of the set that the workers prove with now. They go over to another when a batch needs it.
          type: string
        sets:
          description: In the order in which they were added.
          items:
            $ref: '#/components/schemas/KeySet'
          type: array
      required:
      - sets
      - proving
      type: object
    LedgerMember:
      description: One member of the replicated ledger.
      properties:
        address:
          description: Its host and port.
          type: string
        detail:
          description: What it is doing, and what an operator should do, if anything.
          type: string
        release:
          description: The release of Tutti that its guard runs. Null if the guard does not answer.
          type:
          - string
          - 'null'
        works:
          description: Whether it votes and can commit.
          type: boolean
      required:
      - address
      - works
      - detail
      type: object
    Moment:
      description: One entry of a timeline.
      oneOf:
      - description: A round's orders are going out. After a wrong reply, rounds start again.
        properties:
          job:
            type: integer
          round:
            type: string
          what:
            const: round_started
            type: string
        required:
        - what
        - job
        - round
        type: object
      - description: A slice's reply for the round is complete, and `worker` delivered the last of it.
        properties:
          job:
            type: integer
          round:
            type: string
          slice:
            type: integer
          what:
            const: slice_done
            type: string
          worker:
            type: string
        required:
        - what
        - job
        - slice
        - round
        - worker
        type: object
      - description: '`worker` was asked for tasks of a slice that another had been given.'
        properties:
          cause:
            $ref: '#/components/schemas/Cause'
          job:
            type: integer
          round:
            type: string
          slice:
            type: integer
          tasks:
            items:
              type: string
            type: array
          what:
            const: stand_in
            type: string
          worker:
            type: string
        required:
        - what
        - job
        - slice
        - round
        - worker
        - tasks
        - cause
        type: object
      - description: One of the slice's replies is wrong, so another worker will redo them.
        properties:
          job:
            type: integer
          slice:
            type: integer
          what:
            const: disputed
            type: string
        required:
        - what
        - job
        - slice
        type: object
      - description: A worker stopped answering.
        properties:
          what:
            const: silent
            type: string
          worker:
            type: string
        required:
        - what
        - worker
        type: object
      - description: A worker answers, but its task has passed the hard limit.
        properties:
          what:
            const: hung
            type: string
          worker:
            type: string
        required:
        - what
        - worker
        type: object
      - description: A silent or hung worker is at work again.
        properties:
          what:
            const: woke
            type: string
          worker:
            type: string
        required:
        - what
        - worker
        type: object
      - description: A worker was proven wrong, and gets no work for a while or until it restarts.
        properties:
          reason:
            type: string
          seconds:
            type: integer
          what:
            const: quarantined
            type: string
          worker:
            type: string
        required:
        - what
        - worker
        - reason
        - seconds
        type: object
      - description: A worker's connection has ended.
        properties:
          what:
            const: gone
            type: string
          worker:
            type: string
        required:
        - what
        - worker
        type: object
      properties:
        at_ms:
          description: When it happened.
          type: number
      required:
      - at_ms
      type: object
    Problem:
      description: 'The body of every error: a problem document, as RFC 9457 defines one.'
      properties:
        detail:
          description: What is wrong, and what to do.
          type: string
        status:
          description: The HTTP status.
          type: integer
        title:
          description: The name of the HTTP status.
          type: string
        type:
          description: Always `about:blank`, which means that the HTTP status says what kind of problem it is.
          type: string
      required:
      - title
      - status
      - detail
      type: object
    Revoked:
      description: A worker's name is revoked, for good.
      properties:
        revoked:
          description: The name.
          type: string
        was_connected:
          description: Whether a worker of that name was connected to the leader. If one should have been, check the spelling.
          type: boolean
      required:
      - revoked
      - was_connected
      type: object
    Shape:
      description: A circuit's size.
      properties:
        active:
          description: How many of them need a worker. The others are empty.
          type: integer
        public_inputs:
          description: How many words a receipt's statement has.
          type: integer
        rows_log2:
          description: A slice has 2 to this power of rows.
          type: integer
        slices:
          description: 'How many slices it has: a power of two.'
          type: integer
      required:
      - rows_log2
      - slices
      - active
      - public_inputs
      type: object
    SliceView:
      description: One slice of a batch being proven.
      properties:
        replies:
          description: How many of its replies are in.
          type: integer
        rounds_done:
          description: How many rounds it has replied to.
          type: integer
        stand_in:
          anyOf:
          - $ref: '#/components/schemas/Cause'
          - type: 'null'
          description: Why it last needed a stand-in, if it did.
        workers:
          description: Who is working on it, as indices into the snapshot's `workers`.
          items:
            type: integer
          type: array
      required:
      - rounds_done
      - replies
      - workers
      type: object
    Snapshot:
      description: 'The cluster in full: the answer to `GET /v1/cluster`. It is made for the dashboard, and its fields may change.'
      properties:
        batches:
          description: The batches being proven, the most pressing first.
          items:
            $ref: '#/components/schemas/BatchView'
          type: array
        summary:
          $ref: '#/components/schemas/Summary'
          description: The totals.
        workers:
          description: Every worker that this leader has met.
          items:
            $ref: '#/components/schemas/WorkerView'
          type: array
      required:
      - summary
      - workers
      - batches
      type: object
    Stats:
      description: What a batch cost, as its last leader saw it. Fields may come and go between releases.
      properties:
        balanced_ms:
          description: The time that all the reported tasks took, in core-milliseconds, over the cores of the live workers. This is the wait that perfect balance would give.
          type: number
        bytes:
          description: What all workers wrote to the leader since the proof before, TLS included.
          type: integer
        bytes_per_slice_max:
          description: The most that one worker wrote, over the slices that it served.
          type: integer
        bytes_per_worker_max:
          description: The most that one worker wrote.
          type: integer
        combining_ms:
          description: The part of that which was spent combining.
          type: number
        cpu_ms:
          description: CPU time, summed over the workers that delivered a slice's last reply.
          type: integer
        ended_unix_ms:
          description: When the batch came to its outcome, in milliseconds since 1970, by that leader's clock.
          type:
          - integer
          - 'null'
        leader:
          description: The coordinator that gave the batch its outcome.
          type: string
        memory_peak_mib:
          description: The highest peak memory of any worker.
          type: integer
        msms:
          description: The tasks that read a key, which are MSMs, as workers finished and reported them.
          type: integer
        msms_duplicate:
          description: Of those, the ones that were not needed.
          type: integer
        proving_ms:
          description: From the first order to the outcome.
          type: number
        rounds_ms:
          description: Each round's time, its combining included.
          items:
            type: number
          type: array
        save_ms:
          description: Writing it to the ledger. Round 1 is under way meanwhile.
          type:
          - integer
          - 'null'
        split_ms:
          description: Cutting the batch into its slices' inputs.
          type:
          - integer
          - 'null'
        stand_ins:
          description: How many times a further worker was brought to a slice. Hundreds are routine in a large cluster.
          type: integer
        total_ms:
          description: From the start of the upload to the outcome. After a change of leader it rests on two machines' clocks.
          type: integer
        upload_ms:
          description: Reading the upload. Like `split_ms` and `save_ms`, it is null if another leader took the batch.
          type:
          - integer
          - 'null'
        work:
          description: The cost of all the tasks that were reported, in MSMs.
          type: number
        work_duplicate:
          description: The part of `work` that was done twice or thrown away.
          type: number
      type: object
    Status:
      description: The cluster's health, as its leader sees it.
      properties:
        admitting:
          description: Whether a new batch would be taken now.
          type: boolean
        backlog:
          description: Batches that are saved and have no outcome yet.
          type: integer
        circuit:
          $ref: '#/components/schemas/Circuit'
          description: What the cluster proves.
        coordinators:
          description: The coordinators that the leader has heard of in the last day, by name.
          items:
            $ref: '#/components/schemas/Coordinator'
          type: array
        credentials:
          anyOf:
          - $ref: '#/components/schemas/Credentials'
          - type: 'null'
          description: When the certificates expire, and whose are old or revoked.
        deadline_ms:
          description: The wait that operators want batches to stay under.
          type: integer
        epoch:
          description: Rises with each change of leader.
          type: integer
        insecure_keys:
          description: Whether the keys come from the public test seed, so that anyone can forge proofs.
          type: boolean
        keys:
          $ref: '#/components/schemas/KeyKind'
          description: Who could forge proofs.
        keys_missing:
          description: Keys that live workers have still to fetch.
          type: integer
        last_accepted:
          description: The last id given out.
          type: integer
        last_pruned:
          description: The last id whose outcome has been deleted, by `--keep-outcomes`; 0 if none has.
          type: integer
        last_published:
          description: The last id that has an outcome.
          type: integer
        leader:
          description: The coordinator that leads.
          type: string
        ledger:
          description: The members of the replicated ledger, as they were a moment ago. An embedded ledger has none.
          items:
            $ref: '#/components/schemas/LedgerMember'
          type: array
        name:
          description: The coordinator that was asked.
          type: string
        problems:
          description: What is wrong, and what to do about it.
          items:
            type: string
          type: array
        ready:
          description: Whether every expected worker is alive and holds all its keys.
          type: boolean
        workers:
          $ref: '#/components/schemas/Workers'
          description: The workers.
      required:
      - name
      - leader
      - epoch
      - admitting
      - ready
      - workers
      - keys_missing
      - backlog
      - last_accepted
      - last_published
      - deadline_ms
      - problems
      - keys
      - insecure_keys
      - circuit
      type: object
    Summary:
      description: The cluster in a few numbers.
      properties:
        alive:
          description: Workers that are connected, answering, and neither hung nor in quarantine.
          type: integer
        backlog:
          description: Saved batches that have no outcome yet.
          type: integer
        expected:
          description: How many there are when all is well.
          type: integer
        for_cadence:
          description: How many workers like these it takes to keep the cadence, once that has been measured.
          type:
          - integer
          - 'null'
        keys_missing:
          description: Keys that live workers have still to fetch.
          type: integer
        msm_ms:
          description: What a task of cost 1, such as an MSM, takes a typical worker's core, once that is known.
          type:
          - number
          - 'null'
        needed:
          description: With fewer alive, new batches are refused.
          type: integer
        problems:
          description: What is wrong and what to do about it, in plain words.
          items:
            type: string
          type: array
        quarantined:
          description: Workers in quarantine.
          type: integer
        ready:
          description: Whether every expected worker is alive and holds all of its keys.
          type: boolean
        slices_unserved:
          description: Slices whose key no live worker holds.
          type: integer
        slices_without_stand_in:
          description: Slices whose key only one live worker holds.
          type: integer
      required:
      - alive
      - needed
      - expected
      - quarantined
      - ready
      - keys_missing
      - slices_unserved
      - slices_without_stand_in
      - backlog
      - problems
      type: object
    Timeline:
      description: What happened during one proof, timed from when its leader first heard of the batch.
      properties:
        batch_id:
          description: The batch's place in the order.
          type: integer
        ended_ms:
          description: Null until the batch has its outcome.
          type:
          - number
          - 'null'
        events:
          description: What happened, in order.
          items:
            $ref: '#/components/schemas/Moment'
          type: array
        slices:
          description: How many slices it has.
          type: integer
      required:
      - batch_id
      - slices
      - events
      type: object
    Usage:
      description: What a worker's process has used.
      properties:
        cpu_ms:
          description: CPU time between its last two reports, not counting the time between batches.
          type: integer
        memory_peak_mib:
          description: Peak resident memory.
          type: integer
      required:
      - cpu_ms
      - memory_peak_mib
      type: object
    WorkerState:
      description: How a worker is doing.
      oneOf:
      - const: idle
        description: Alive, with nothing to compute.
        type: string
      - const: busy
        description: Computing.
        type: string
      - const: silent
        description: Connected, but not answering.
        type: string
      - const: hung
        description: Answering, but stuck in a task.
        type: string
      - const: draining
        description: Finishing what it has before it stops.
        type: string
      - const: quarantined
        description: Proven wrong, and given no work for now.
        type: string
      - const: gone
        description: Not connected.
        type: string
    WorkerView:
      description: One worker.
      properties:
        cores:
          description: How many threads it proves with.
          type: integer
        host:
          description: The machine that it runs on.
          type: string
        kernels:
          description: The arithmetic that it proves with.
          type: string
        keys:
          description: How many keys it holds.
          type: integer
        keys_missing:
          description: How many it has still to fetch.
          type: integer
        name:
          description: Its name.
          type: string
        release:
          description: The release of Tutti that it runs.
          type: string
        slices:
          description: The slices that it starts on. A spare has none.
          items:
            type: integer
          type: array
        slowness:
          description: Its core's time for a task, over a typical worker's.
          type: number
        state:
          $ref: '#/components/schemas/WorkerState'
          description: How it is doing.
        usage:
          $ref: '#/components/schemas/Usage'
          description: What it last reported of its CPU time and memory.
      required:
      - name
      - host
      - kernels
      - cores
      - state
      - slices
      - keys
      - keys_missing
      - slowness
      - usage
      type: object
    Workers:
      description: A count of workers.
      properties:
        alive:
          description: How many are connected, answering, and neither hung nor in quarantine.
          type: integer
        expected:
          description: How many there are when all is well.
          type: integer
        for_cadence:
          description: How many like these it takes to keep the cadence, for an autoscaler. Null until it is measured.
          type:
          - integer
          - 'null'
        needed:
          description: With fewer alive, new batches are refused.
          type: integer
        quarantined:
          description: How many are in quarantine for a wrong reply.
          type: integer
      required:
      - alive
      - needed
      - expected
      - quarantined
      type: object
