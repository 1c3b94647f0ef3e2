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
              schema:
                type: object
                required: [batch_id]
                properties:
                  batch_id: { $ref: "#/components/schemas/Id" }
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
              schema:
                oneOf: [{ $ref: "#/components/schemas/Pending" }, { $ref: "#/components/schemas/Outcome" }]
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "404": { $ref: "#/components/responses/Problem", description: The id was never given out. }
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
              schema:
                type: object
                required: [batch_id]
                properties:
                  batch_id: { $ref: "#/components/schemas/Id" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "404": { $ref: "#/components/responses/Problem", description: The id was never given out. }
        "409": { $ref: "#/components/responses/Problem", description: The batch's proof is published. }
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
              schema:
                type: object
                required: [batch_id, slices, events]
                properties:
                  batch_id: { $ref: "#/components/schemas/Id" }
                  slices: { type: integer }
                  ended_ms: { type: [number, "null"], description: Null until the batch has its outcome. }
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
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
          description: The outcomes.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Outcome" } }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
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
        "503": { $ref: "#/components/responses/Retry" }
  /v1/key:
    get:
      operationId: getKey
      summary: The verifying key. A verifier should pin its own copy rather than trust this one
      responses:
        "200":
          description: The key. Test keys come with a `Tutti-Warning` header.
          content:
            text/plain:
              schema: { $ref: "#/components/schemas/Hex" }
        "401": { $ref: "#/components/responses/Problem" }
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
              schema: { $ref: "#/components/schemas/Cluster" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/workers/{name}/drain:
    post:
      operationId: drainWorker
      summary: Move a worker's slices to others, and then have it exit
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "202": { description: The worker is draining. }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Problem", description: The token's role does not allow this. }
        "404": { $ref: "#/components/responses/Problem" }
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
    Id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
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
  schemas:
    Id: { type: integer, minimum: 1 }
    Hex: { type: string, pattern: "^0x([0-9a-f]{2})*$" }
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        type: { type: string }
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
    Pending:
      type: object
      required: [batch_id, state]
      properties:
        batch_id: { $ref: "#/components/schemas/Id" }
        state:
          enum: [accepted, proving]
          description: The oldest batch without an outcome is `proving`. Workers that have done their part in it may already be on the next.
    Outcome:
      oneOf:
        - type: object
          description: A receipt, as docs/protocol/SPEC.md defines it.
          required: [batch_id, state, public_inputs, proof]
          properties:
            batch_id: { $ref: "#/components/schemas/Id" }
            state: { const: published }
            public_inputs: { type: array, items: { $ref: "#/components/schemas/Hex" } }
            proof: { $ref: "#/components/schemas/Hex" }
            stats: { $ref: "#/components/schemas/Stats" }
        - type: object
          required: [batch_id, state, reason]
          properties:
            batch_id: { $ref: "#/components/schemas/Id" }
            state: { const: failed }
            reason:
              type: string
              description: |
                The slice and the payment or constraint that is at fault, or the batch of the last proof, which this one
                does not follow, or that it was cancelled.
            stats: { $ref: "#/components/schemas/Stats" }
    Stats:
      type: object
      description: What the batch cost, as its last leader saw it. More fields may come and go.
      properties:
        total_ms: { type: integer, description: From the start of the upload to the outcome. }
        upload_ms: { type: [integer, "null"], description: "Like the next two, null if another leader took the upload." }
        split_ms: { type: [integer, "null"], description: Cutting the batch into its slices' inputs. }
        save_ms: { type: [integer, "null"], description: Writing it to the ledger. Round 1 is under way meanwhile. }
        proving_ms: { type: number, description: From the first order to the outcome. }
        rounds_ms: { type: array, items: { type: number }, description: "Each of the five rounds, its combining included." }
        combining_ms: { type: number, description: The leader's own part of the rounds. }
        balanced_ms: { type: number, description: "The tasks' time over the live workers' cores: the wait with perfect balance." }
        cpu_ms: { type: integer, description: "The workers' CPU time, as they reported it." }
        memory_peak_mib: { type: integer, description: The highest peak memory of any worker. }
        work: { type: number, description: "The cost of all the tasks that were reported, in MSMs." }
        work_duplicate: { type: number, description: The part of that which was done twice. }
        msms: { type: integer, description: How many of those tasks were MSMs. }
        msms_duplicate: { type: integer }
        stand_ins: { type: integer, description: How often a further worker joined a slice. Hundreds are routine in a large cluster. }
        bytes: { type: integer, description: "What all workers wrote to the leader since the proof before, TLS included." }
        bytes_per_worker_max: { type: integer, description: The most that one worker wrote. }
        bytes_per_slice_max: { type: integer, description: "The most that one worker wrote, over the slices that it served." }
        leader: { type: string }
    Round: { enum: [wires, product, quotient, values, opening] }
    Cause:
      enum: [slow, lost, silent, doubted]
      description: |
        Why a slice got a stand-in. `slow` is routine balancing: another worker would end it sooner. The others are faults.
        Its worker is gone; or does not answer, or has hung; or refused the slice, or may have given a wrong reply.
    Event:
      type: object
      description: One moment of a timeline. More kinds and fields may come.
      required: [at_ms, what]
      properties:
        at_ms: { type: number }
        what:
          type: string
          description: |
            | Kind | Has | Means |
            |---|---|---|
            | `round_started` | `round` | The round's orders went out. After a wrong reply, rounds start again. |
            | `slice_done` | `slice`, `round`, `worker` | The slice's last reply for the round came, from this worker. |
            | `stand_in` | `slice`, `round`, `worker`, `tasks`, `cause` | This worker joined the slice. |
            | `disputed` | `slice` | One of its replies is wrong, so others will redo it. |
            | `silent`, `hung`, `woke`, `gone` | `worker` | It stopped answering, passed the hard limit, is back, or lost its link. |
            | `quarantined` | `worker`, `reason`, `seconds` | It was proven wrong. |
        job: { type: integer, description: The batch's name in workers' logs. It takes all of 64 bits. }
        slice: { type: integer }
        round: { $ref: "#/components/schemas/Round" }
        worker: { type: string }
        tasks: { type: array, items: { type: string }, examples: [[h1, h2, values, opening]] }
        cause: { $ref: "#/components/schemas/Cause" }
        reason: { type: string }
        seconds: { type: integer }
    Cluster:
      type: object
      required: [summary, workers, batches]
      properties:
        summary:
          type: object
          description: The counts of `/v1/status`, and these.
          properties:
            slices_unserved: { type: integer, description: Slices whose key no live worker holds. }
            slices_without_stand_in: { type: integer, description: Slices whose key only one live worker holds. }
            msm_ms: { type: [number, "null"], description: What one MSM takes a typical worker's core. }
        workers:
          type: array
          description: Every worker that this leader has met.
          items:
            type: object
            properties:
              name: { type: string }
              host: { type: string }
              kernels: { type: string, examples: [ifma, avx2] }
              cores: { type: integer }
              state: { enum: [idle, busy, draining, silent, hung, quarantined, gone] }
              slices: { type: array, items: { type: integer }, description: Those that it is given when a batch starts. }
              keys: { type: integer, description: How many it holds. }
              keys_missing: { type: integer, description: How many it has still to fetch. }
              slowness: { type: number, description: "Its core's time for a task, over a typical worker's." }
              usage: { type: object, properties: { cpu_ms: { type: integer }, memory_peak_mib: { type: integer } } }
        batches:
          type: array
          description: The batches being proven, the most urgent first.
          items:
            type: object
            properties:
              job: { type: integer }
              id: { type: [integer, "null"], description: Null until the batch is saved. }
              round: { $ref: "#/components/schemas/Round" }
              elapsed_ms: { type: number }
              slices:
                type: array
                items:
                  type: object
                  properties:
                    rounds_done: { type: integer }
                    replies: { type: integer, description: How many are in. }
                    workers: { type: array, items: { type: integer }, description: "Whom the round waits for, as places in `workers`." }
                    stand_in: { oneOf: [{ $ref: "#/components/schemas/Cause" }, { type: "null" }] }
    Status:
      type: object
      required: [leader, admitting, workers, backlog]
      properties:
        name: { type: string, description: The coordinator that was asked. }
        leader: { type: string }
        epoch: { type: integer, description: Rises with each change of leader. }
        admitting: { type: boolean, description: Whether a batch would be taken now. }
        ready: { type: boolean, description: Whether every expected worker is alive and holds all its keys. }
        workers:
          type: object
          required: [alive, needed]
          properties:
            alive: { type: integer, description: "Connected, answering, and neither hung nor in quarantine." }
            needed: { type: integer, description: "With fewer alive, new batches are refused." }
            for_cadence:
              type: [integer, "null"]
              description: How many like these it takes to keep the cadence, for an autoscaler. Null until it is measured.
            expected: { type: integer, description: How many there are when all is well. }
            quarantined: { type: integer }
        keys_missing: { type: integer, description: Keys that live workers have still to fetch. }
        backlog: { type: integer, description: Saved batches that have no outcome yet. }
        last_accepted: { type: integer }
        last_published: { type: integer }
        deadline_ms: { type: integer, description: The wait that operators want batches to stay under. }
        problems: { type: array, items: { type: string }, description: "What is wrong, and what to do about it." }
        keys:
          type: object
          description: Who could forge proofs. Anyone, whoever ran the setup, or all of a ceremony's contributors together.
          required: [kind]
          properties:
            kind: { enum: [test, single_party, ceremony] }
            contributions: { type: integer, description: Only for a ceremony. }
        insecure_keys: { type: boolean, description: Whether anyone can forge proofs for these keys. }
        circuit:
          type: object
          properties:
            kind: { type: string, examples: [payments] }
            curve: { type: string, examples: [bn254] }
            params: { description: The parameters of that kind of circuit. }
            shape:
              type: object
              properties:
                slices: { type: integer }
                active: { type: integer, description: The slices that need a worker. }
                rows_log2: { type: integer }
                public_inputs: { type: integer }
