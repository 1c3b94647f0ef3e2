openapi: 3.1.0
info:
  title: Tutti
  version: "1"
  summary: Batches in, proofs out.
  description: |
    Any coordinator may be asked anything. It answers from the ledger, forwards to the leader, or says 503; no answer
    is stale. Errors are RFC 9457 problem documents whose `detail` says what to do. A token that has used up its
    share of a coordinator's connections or memory gets 503 there. Under `/v1`, a parameter that a route does not
    list gets 400. A published outcome and its key are served even while the ledger's archive is down.

    Every ledger gives out the same ids. So each answer under `/v1` to a valid token has the header `Tutti-Ledger`, with
    the id of the coordinator's ledger, and a request may have that header too. A coordinator that keeps another ledger then
    answers 503, and saves nothing. A malformed id gets 400.

    A fleet serves one or more queues, each with its own circuit, ids, chain and idempotency keys. The routes for batches,
    outcomes, keys and status directly under `/v1` are those of the queue `default`. Every queue has the same under
    `/v1/queues/{queue}`.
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
        Prefer `PUT /v1/batches/{id}`, with which the order of batches depends on no timing.

        202 means that the batch is on disk and will get an outcome. Any other status means that this request saved
        nothing. If a coordinator cannot learn which is the case, it closes the connection without an answer: send the
        batch again, to any coordinator, with the same `Idempotency-Key`.

        The body may be streamed, with chunked encoding, as slowly as the batch fills. The upload is *open* until its body
        ends, which is its *seal*. Workers start on the parts that have come, but only the seal saves the batch and gives
        it an id, and the queue's deadline runs from then. A body that cannot become a batch may be refused before its
        end. If the connection is lost, send the body again, or resume it at `/v1/uploads`: workers keep their work on it for 15 s.

        Where the circuit carries a state, a batch fails in its turn unless it starts where the last proof ended. A
        batch that is sent after another was acknowledged gets a later id. Uploads that overlap have no promised order,
        but a chained batch that does not rewind is saved only if it starts where the chain will end once the waiting batches
        are proven. Any other waits up to 2 s for the batch before it, and a repeat does not begin that wait again. It then gets
        429 for at least 5 s, and while a batch waits or an upload with a length is open, and 409 after that.
      parameters: &submitBatchParameters
        - $ref: "#/components/parameters/Rewind"
        - $ref: "#/components/parameters/RewindFrom"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ContentDigest"
      requestBody: &submitBatchBody
        required: true
        content:
          application/octet-stream:
            schema: { type: string, format: binary }
      responses: &submitBatchResponses
        "202":
          description: Saved. Ids run 1, 2, 3… with no gaps.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Acknowledgement" }
        "400": { $ref: "#/components/responses/Problem", description: "The batch is malformed." }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "408":
          $ref: "#/components/responses/Problem"
          description: The upload broke off, or was open for the coordinator's --upload-time-max, or was silent for 10 s and another needed its room.
        "409": { $ref: "#/components/responses/Problem", description: "The batch does not start at its chain's end. Or the chain does not end at `rewind-from`, and the answer has `last_proof`. Or a restore has left the chain's end unknown." }
        "413": { $ref: "#/components/responses/Problem", description: "The batch is over the circuit's capacity, or the coordinator's --batch-max." }
        "422":
          $ref: "#/components/responses/Problem"
          description: The batch is for another circuit, or its key was used for another batch or with another value of `rewind`.
        "429": { $ref: "#/components/responses/Retry", description: "The backlog is full, too many uploads are under way, the batch before this one may be on its way, or `rewind-from` must wait for an outcome." }
        "503": { $ref: "#/components/responses/Retry", description: "Too few workers, a key that none of them holds, no leader, or no ledger." }
  /v1/batches/{id}:
    put:
      operationId: putBatch
      summary: Save a batch under this id, or not at all
      description: |
        202 means that the batch is on disk under this id, and will get an outcome. The same body again gets 202 again,
        even while new batches are refused. So after a lost answer, send the batch again, to any coordinator.

        Several batches may be on their way at once, through any coordinators. One whose id is beyond the next waits for up
        to 5 s after its seal for the batches before it. The body may be streamed, as for `POST /v1/batches`.
      parameters: &putBatchParameters
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Rewind"
        - $ref: "#/components/parameters/RewindFrom"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ContentDigest"
      requestBody: *submitBatchBody
      responses: &putBatchResponses
        "202":
          description: Saved under this id, now or earlier.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Acknowledgement" }
        "400": { $ref: "#/components/responses/Problem", description: "The id or the batch is malformed." }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "408": { $ref: "#/components/responses/Problem", description: "The upload broke off, or was open or silent for too long." }
        "409":
          $ref: "#/components/responses/Problem"
          description: >-
            With `last_accepted` at or above the id, the id belongs to another body, or to another choice of rewinding. With
            `last_accepted` below it, an earlier id is missing. With `last_proof`, the chain does not end at `rewind-from`.
            With neither, a restore has left the end of the chain unknown.
        "410": { $ref: "#/components/responses/Problem", description: "The id was given out, but the ledger no longer knows to which body. The answer has `last_accepted`." }
        "413": { $ref: "#/components/responses/Problem", description: "The batch is over the circuit's capacity, or the coordinator's --batch-max." }
        "422": { $ref: "#/components/responses/Problem", description: "The batch is for another circuit, or its key was used for another request." }
        "429": { $ref: "#/components/responses/Retry", description: "The backlog is full, too many uploads are under way, or `rewind-from` must wait for an outcome." }
        "503": { $ref: "#/components/responses/Retry", description: "Too few workers, a key that none of them holds, no leader, or no ledger." }
    get:
      operationId: getBatch
      summary: A batch's state. Once it is published, the answer has its receipt's fields and its statistics
      parameters: &getBatchParameters
        - $ref: "#/components/parameters/Id"
        - name: wait
          in: query
          description: >-
            Hold the request until the batch has its outcome, for at most this many seconds (600 at most). The answer is
            503 as soon as this coordinator has not heard from the archive for 3 s. With no leader for as long, the wait ends early.
          schema: { type: number, minimum: 0 }
        - $ref: "#/components/parameters/AtLeast"
      responses: &getBatchResponses
        "200":
          description: The batch.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Batch" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: "The id was never given out, or there is no such queue." }
        "410": { $ref: "#/components/responses/Problem", description: "The batch's outcome was deleted before the ledger was imported." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/batches/{id}/receipt:
    get:
      operationId: getReceipt
      summary: A proven batch's id, public inputs and proof, and nothing else
      description: >-
        This is what to pass on to someone who must not learn the witness. A batch's statistics, and a failure's reason,
        can tell something of it.
      parameters: &getReceiptParameters
        - $ref: "#/components/parameters/Id"
        - name: wait
          in: query
          description: Hold the request until the batch has its outcome, for at most this many seconds (600 at most).
          schema: { type: number, minimum: 0 }
        - $ref: "#/components/parameters/AtLeast"
      responses: &getReceiptResponses
        "200":
          description: The receipt.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Receipt" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: "The id was never given out, or there is no such queue." }
        "409": { $ref: "#/components/responses/Problem", description: "The batch has failed, was lost in a restore, or is not proven yet." }
        "410": { $ref: "#/components/responses/Problem", description: "The batch's outcome was deleted before the ledger was imported." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/batches/{id}/cancel:
    post:
      operationId: cancelBatch
      summary: Make a batch fail in its turn, and stop the work on it
      description: |
        It is safe to repeat. After 503 or no answer the batch may or may not be cancelled, so ask again.

        A batch that waited in a backup may have been proven before the ledger was restored from it. So its cancel gets 410,
        unless the backup held that cancel. It is on disk all the same: the batch gets no new proof, and fails in its turn with `lost`.
      parameters: &cancelBatchParameters
        - $ref: "#/components/parameters/Id"
      responses: &cancelBatchResponses
        "200":
          description: The batch has no proof and never will have. The cancel is on disk, or the batch has failed already.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Acknowledgement" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: "The id was never given out, or there is no such queue." }
        "409": { $ref: "#/components/responses/Problem", description: "The batch's proof is published." }
        "410": { $ref: "#/components/responses/Problem", description: "The batch gets no new proof, but may have had one. Its outcome was deleted before the ledger was imported, or a restore has lost what became of it." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/batches/{id}/timeline:
    get:
      operationId: getTimeline
      summary: What happened during one of the present leader's last 64 proofs
      parameters: &getTimelineParameters
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/AtLeast"
      responses: &getTimelineResponses
        "200":
          description: Rounds, slices, stand-ins and workers' troubles, timed from when this leader first heard of the batch.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Timeline" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/uploads/{id}:
    get:
      operationId: getUpload
      summary: How many of an upload's first bytes this coordinator holds
      description: >-
        Every coordinator holds the whole MiBs of an upload that the leader has passed on, until 15 s after that upload is saved
        or breaks off. Only the same token finds them, with the same id and `Idempotency-Key`. The offset may differ between
        coordinators, and may fall, so keep the whole body. `HEAD` gives the same answer.
      parameters: &getUploadParameters
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/AtLeast"
      responses: &getUploadResponses
        "204":
          description: The offset, which is 0 if nothing is held.
          headers:
            Upload-Offset: { schema: { type: integer, minimum: 0 } }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "503": { $ref: "#/components/responses/Retry" }
    patch:
      operationId: resumeUpload
      summary: As PUT /v1/batches/{id}, with a body that leaves its first bytes out
      description: >-
        The body is all the rest of the batch, and may be streamed. The draft's type `application/partial-upload` does as well as
        any. An answer with `Upload-Complete: ?1` is the `PUT`'s. A 409 with `Upload-Complete: ?0` says only that those bytes are
        not held: send the body from its start, or from that answer's `Upload-Offset`.
      parameters: &resumeUploadParameters
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Rewind"
        - $ref: "#/components/parameters/RewindFrom"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/UploadOffset"
        - $ref: "#/components/parameters/UploadComplete"
        - $ref: "#/components/parameters/PrefixDigest"
        - $ref: "#/components/parameters/ReprDigest"
      requestBody: *submitBatchBody
      responses: *putBatchResponses
  /v1/uploads:
    get:
      operationId: getKeyedUpload
      summary: As GET /v1/uploads/{id}, for a POST with this Idempotency-Key
      parameters: &getKeyedUploadParameters
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/AtLeast"
      responses: *getUploadResponses
    patch:
      operationId: resumeKeyedUpload
      summary: As PATCH /v1/uploads/{id}, for a POST with this Idempotency-Key
      parameters: &resumeKeyedUploadParameters
        - $ref: "#/components/parameters/Rewind"
        - $ref: "#/components/parameters/RewindFrom"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/UploadOffset"
        - $ref: "#/components/parameters/UploadComplete"
        - $ref: "#/components/parameters/PrefixDigest"
        - $ref: "#/components/parameters/ReprDigest"
      requestBody: *submitBatchBody
      responses: *submitBatchResponses
  /v1/trial:
    post:
      operationId: trial
      summary: Read up to 1 MiB and drop it, so that a client with a slow upload can see whether this coordinator is quicker
      requestBody: *submitBatchBody
      responses:
        "204": { description: All of it has come. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/outcomes:
    get:
      operationId: listOutcomes
      summary: The outcomes after an id, in order and with no gaps
      parameters: &listOutcomesParameters
        - $ref: "#/components/parameters/After"
        - name: limit
          in: query
          description: At most 1,000 come at once, and fewer once they have 8 MiB. Ask again after the last, until the list is empty.
          schema: { type: integer, minimum: 0 }
        - name: wait
          in: query
          description: Hold the request until there is such an outcome, for at most this many seconds (600 at most).
          schema: { type: number, minimum: 0 }
        - $ref: "#/components/parameters/AtLeast"
      responses: &listOutcomesResponses
        "200":
          description: The outcomes, which are batches that are published or failed.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Batch" } }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "410": { $ref: "#/components/responses/Problem", description: "The first outcome that was asked for was deleted before the ledger was imported." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/outcomes/stream:
    get:
      operationId: followOutcomes
      summary: The outcomes after an id, as server-sent events, for ever
      description: >-
        Each event's `id` is its batch's, and its data an outcome. The stream ends if this coordinator has not heard from
        the archive or a leader for 3 s, or if its token's clients have left 64 MiB unread. Resume it on any coordinator.
      parameters: &followOutcomesParameters
        - $ref: "#/components/parameters/After"
        - name: Last-Event-ID
          in: header
          description: Takes the place of `after`.
          schema: { type: integer, minimum: 0 }
        - $ref: "#/components/parameters/AtLeast"
      responses: &followOutcomesResponses
        "200":
          description: The stream.
          content:
            text/event-stream: {}
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "410": { $ref: "#/components/responses/Problem", description: "The first outcome that was asked for was deleted before the ledger was imported." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/key:
    get:
      operationId: getKey
      summary: The current verifying key of the largest size, or any other by its digest. A verifier should pin its own copy rather than trust this one
      parameters: &getKeyParameters
        - name: digest
          in: query
          description: An outcome's `key`. Such a key is given even while the archive is down.
          schema: { type: string, pattern: "^0x[0-9a-f]{64}$" }
        - $ref: "#/components/parameters/AtLeast"
      responses: &getKeyResponses
        "200":
          description: The key. Test keys come with a `Tutti-Warning` header.
          content:
            text/plain:
              schema: { type: string, pattern: "^0x([0-9a-f]{2})*$" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: "No key has this digest, or there is no such queue." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/verifying-keys:
    get:
      operationId: getVerifyingKeys
      summary: The verifying key of each size of the current set, or of the set that has a key with this digest
      parameters: *getKeyParameters
      responses: &getVerifyingKeysResponses
        "200":
          description: One key to a line, the smallest size's first. Test keys come with a `Tutti-Warning` header.
          content:
            text/plain:
              schema: { type: string, pattern: "^(0x([0-9a-f]{2})*\\n)+$" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: "No key has this digest, its set has left the key store, or there is no such queue." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys:
    get:
      operationId: listKeys
      summary: Every set of keys that the queue has had, and how far the workers have got with the next
      parameters:
        - $ref: "#/components/parameters/AtLeast"
      responses: &listKeysResponses
        "200":
          description: The sets.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/KeySets" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys/{name}/add:
    post:
      operationId: addKeys
      summary: Have the workers fetch a set of keys ahead. It takes no batches yet
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters: &addKeysParameters
        - $ref: "#/components/parameters/KeysName"
        - name: force
          in: query
          description: Add even test keys after real ones, or keys that change the chain id, the curve or the blobs of payments.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/Ticket"
      responses: &addKeysResponses
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "409": { $ref: "#/components/responses/Problem", description: "Two sets are in service, the name or the keys are known as others, or the change needs `force`." }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "422": { $ref: "#/components/responses/Problem", description: "The folder holds no keys, or the leader cannot build their circuit." }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/keys/{name}/switch:
    post:
      operationId: switchKeys
      summary: Save new batches under this set, and under the previous one those that do not fit
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters: &switchKeysParameters
        - $ref: "#/components/parameters/KeysName"
        - name: force
          in: query
          description: Switch even if the workers do not hold the keys yet. Batches then wait for them. It also allows test keys after real ones.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/Ticket"
      responses: &switchKeysResponses
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "409": { $ref: "#/components/responses/Problem", description: "The set has not been added, or has test keys that would follow real ones." }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "503": { $ref: "#/components/responses/Retry", description: "The workers do not hold the keys yet, or there is no leader." }
  /v1/keys/{name}/remove:
    post:
      operationId: removeKeys
      summary: Take a set out of service, and off the workers' disks
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters: &removeKeysParameters
        - $ref: "#/components/parameters/KeysName"
        - $ref: "#/components/parameters/Ticket"
      responses: &removeKeysResponses
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "409": { $ref: "#/components/responses/Problem", description: "The set is the current one, or a batch that is saved under it has no outcome yet." }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/status:
    get:
      operationId: getStatus
      summary: The health of the cluster and of the queue, from the leader
      parameters: &getStatusParameters
        - name: alone
          in: query
          description: Leave the other queues and their problems out, as for a token of this queue. That is quicker with many queues.
          schema: { type: boolean }
        - $ref: "#/components/parameters/AtLeast"
      responses: &getStatusResponses
        "200":
          description: The status.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/queues:
    get:
      operationId: listQueues
      summary: Each queue's settings, its use of the fleet, its backlog and its missed deadlines
      parameters:
        - $ref: "#/components/parameters/AtLeast"
      responses:
        "200":
          description: The queues that the token is for, the oldest first.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Queue" } }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/queues/{queue}:
    parameters: &inQueue
      - $ref: "#/components/parameters/Queue"
    put:
      operationId: addQueue
      summary: Add a queue if it fits. A setting that is left out follows the coordinators' flag
      description: >-
        A name that was removed carries on from its last id. It is safe to
        repeat. After 503 or no answer the queue may or may not be added, so ask again.
      parameters:
        - name: keys
          in: query
          description: The keys' folder inside the key store, or `first` for those at its top. By default, the queue's name, unless the queue has switched from those keys to others.
          schema: { type: string }
        - name: new
          in: query
          description: No queue of this name has given out an id that the ledger lacks. A restored ledger adds a name that is unknown or removed only with this.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/Cadence"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Background"
        - $ref: "#/components/parameters/BacklogMax"
        - $ref: "#/components/parameters/KeepOutcomes"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/Force"
        - $ref: "#/components/parameters/Ticket"
      responses:
        "200":
          description: The ledger has the change, unless this was a dry run.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Fit" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: No queue can have this name. }
        "409":
          $ref: "#/components/responses/Problem"
          description: It does not fit, and `detail` gives the workers and the disk that it needs. Or it exists with other keys or settings, or it needs `new`.
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "422": { $ref: "#/components/responses/Problem", description: "The folder holds no keys, or the leader cannot build their circuit." }
        "503": { $ref: "#/components/responses/Retry" }
    patch:
      operationId: setQueue
      summary: Change a queue's settings if it still fits. A setting that is left out stays as it is
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters:
        - $ref: "#/components/parameters/Cadence"
        - $ref: "#/components/parameters/Deadline"
        - $ref: "#/components/parameters/Background"
        - $ref: "#/components/parameters/BacklogMax"
        - $ref: "#/components/parameters/KeepOutcomes"
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/Force"
        - $ref: "#/components/parameters/Ticket"
      responses:
        "200":
          description: The ledger has the change, unless this was a dry run.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Fit" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "409": { $ref: "#/components/responses/Problem", description: "It would not fit, and `detail` gives the workers that it needs." }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "503": { $ref: "#/components/responses/Retry" }
    delete:
      operationId: removeQueue
      summary: Take a queue out of service. Its outcomes can still be read
      description: It is safe to repeat. After 503 or no answer the change may or may not be made, so ask again.
      parameters:
        - $ref: "#/components/parameters/Ticket"
      responses:
        "204": { description: The ledger has the change. }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NoSuchQueue" }
        "409": { $ref: "#/components/responses/Problem", description: One of its saved batches has no outcome yet. }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/queues/{queue}/batches:
    parameters: *inQueue
    post:
      operationId: submitBatchInQueue
      summary: As POST /v1/batches, for this queue
      parameters: *submitBatchParameters
      requestBody: *submitBatchBody
      responses: *submitBatchResponses
  /v1/queues/{queue}/batches/{id}:
    parameters: *inQueue
    put:
      operationId: putBatchInQueue
      summary: As PUT /v1/batches/{id}, for this queue
      parameters: *putBatchParameters
      requestBody: *submitBatchBody
      responses: *putBatchResponses
    get:
      operationId: getBatchInQueue
      summary: As GET /v1/batches/{id}, for this queue
      parameters: *getBatchParameters
      responses: *getBatchResponses
  /v1/queues/{queue}/batches/{id}/receipt:
    parameters: *inQueue
    get:
      operationId: getReceiptInQueue
      summary: As GET /v1/batches/{id}/receipt, for this queue
      parameters: *getReceiptParameters
      responses: *getReceiptResponses
  /v1/queues/{queue}/batches/{id}/cancel:
    parameters: *inQueue
    post:
      operationId: cancelBatchInQueue
      summary: As POST /v1/batches/{id}/cancel, for this queue
      parameters: *cancelBatchParameters
      responses: *cancelBatchResponses
  /v1/queues/{queue}/batches/{id}/timeline:
    parameters: *inQueue
    get:
      operationId: getTimelineInQueue
      summary: As GET /v1/batches/{id}/timeline, for this queue
      parameters: *getTimelineParameters
      responses: *getTimelineResponses
  /v1/queues/{queue}/uploads/{id}:
    parameters: *inQueue
    get:
      operationId: getUploadInQueue
      summary: As GET /v1/uploads/{id}, for this queue
      parameters: *getUploadParameters
      responses: *getUploadResponses
    patch:
      operationId: resumeUploadInQueue
      summary: As PATCH /v1/uploads/{id}, for this queue
      parameters: *resumeUploadParameters
      requestBody: *submitBatchBody
      responses: *putBatchResponses
  /v1/queues/{queue}/uploads:
    parameters: *inQueue
    get:
      operationId: getKeyedUploadInQueue
      summary: As GET /v1/uploads, for this queue
      parameters: *getKeyedUploadParameters
      responses: *getUploadResponses
    patch:
      operationId: resumeKeyedUploadInQueue
      summary: As PATCH /v1/uploads, for this queue
      parameters: *resumeKeyedUploadParameters
      requestBody: *submitBatchBody
      responses: *submitBatchResponses
  /v1/queues/{queue}/outcomes:
    parameters: *inQueue
    get:
      operationId: listOutcomesInQueue
      summary: As GET /v1/outcomes, for this queue
      parameters: *listOutcomesParameters
      responses: *listOutcomesResponses
  /v1/queues/{queue}/outcomes/stream:
    parameters: *inQueue
    get:
      operationId: followOutcomesInQueue
      summary: As GET /v1/outcomes/stream, for this queue
      parameters: *followOutcomesParameters
      responses: *followOutcomesResponses
  /v1/queues/{queue}/key:
    parameters: *inQueue
    get:
      operationId: getKeyInQueue
      summary: As GET /v1/key, for this queue
      parameters: *getKeyParameters
      responses: *getKeyResponses
  /v1/queues/{queue}/verifying-keys:
    parameters: *inQueue
    get:
      operationId: getVerifyingKeysInQueue
      summary: As GET /v1/verifying-keys, for this queue
      parameters: *getKeyParameters
      responses: *getVerifyingKeysResponses
  /v1/queues/{queue}/keys:
    parameters: *inQueue
    get:
      operationId: listKeysInQueue
      summary: As GET /v1/keys, for this queue
      parameters:
        - $ref: "#/components/parameters/AtLeast"
      responses: *listKeysResponses
  /v1/queues/{queue}/keys/{name}/add:
    parameters: *inQueue
    post:
      operationId: addKeysInQueue
      summary: As POST /v1/keys/{name}/add, for this queue
      parameters: *addKeysParameters
      responses: *addKeysResponses
  /v1/queues/{queue}/keys/{name}/switch:
    parameters: *inQueue
    post:
      operationId: switchKeysInQueue
      summary: As POST /v1/keys/{name}/switch, for this queue
      parameters: *switchKeysParameters
      responses: *switchKeysResponses
  /v1/queues/{queue}/keys/{name}/remove:
    parameters: *inQueue
    post:
      operationId: removeKeysInQueue
      summary: As POST /v1/keys/{name}/remove, for this queue
      parameters: *removeKeysParameters
      responses: *removeKeysResponses
  /v1/queues/{queue}/status:
    parameters: *inQueue
    get:
      operationId: getStatusInQueue
      summary: As GET /v1/status, for this queue
      parameters: *getStatusParameters
      responses: *getStatusResponses
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Every worker, and every slice of the batches being proven. For the dashboard; its fields may change
      parameters:
        - $ref: "#/components/parameters/AtLeast"
      responses:
        "200":
          description: The leader's view. A token for one queue sees no other queue's name or batches.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Snapshot" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/workers/{name}/drain:
    post:
      operationId: drainWorker
      summary: Move a worker's slices to others, and then have it exit
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Ticket"
      responses:
        "202":
          description: >-
            The worker has said that it is draining, which outlasts a change of leader. One that does not say so within 3 s gets 503.
            It may still drain, and is then 404 once it has left.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draining" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem" }
        "412": { $ref: "#/components/responses/NeedsTicket" }
        "503": { $ref: "#/components/responses/Retry" }
  /v1/workers/{name}/revoke:
    post:
      operationId: revokeWorker
      summary: Cut a worker off, and refuse its name for good
      description: >-
        The leader must know the name, unless you give `force`. It is safe to repeat, and cannot be undone. After 503 or no answer the worker may or
        may not be revoked, so ask again. With a join token's id as the name, it withdraws that token, and cuts off every
        worker that joined by it.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - name: force
          in: query
          description: Revoke even a name that the leader does not know. What looks like a token is still refused.
          schema: { type: boolean, default: false }
        - name: not-a-token
          in: query
          description: Take a name that only looks like a token. Every reader will see it.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The revocation is on disk, and the leader has cut the worker off. The standbys do so within a second.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revoked" }
        "400": { $ref: "#/components/responses/Problem" }
        "401": { $ref: "#/components/responses/Problem" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/Problem", description: The leader knows no such worker or join token. }
        "409": { $ref: "#/components/responses/Problem", description: "4,096 names are revoked already." }
        "503": { $ref: "#/components/responses/Retry" }
  /metrics:
    get:
      operationId: getMetrics
      summary: This coordinator's metrics, for Prometheus
      description: Once there is a queue other than `default`, the series that name a queue need a token for all queues.
      security: [{}, { token: [] }]
      responses:
        "200": { description: The metrics. }
  /healthz:
    get:
      operationId: getLiveness
      summary: Whether this process is alive
      security: []
      responses:
        "200": { description: It is. }
  /healthz/disk:
    get:
      operationId: getDiskHealth
      summary: Whether this coordinator's own disk works. It depends on no other node, and so suits a pod's readiness probe
      security: []
      responses:
        "200": { description: It does. }
        "503": { $ref: "#/components/responses/Retry" }
  /healthz/others:
    get:
      operationId: getOthersHealth
      summary: Whether every other coordinator's mirror works and has caught up, so that this one may stop
      security: []
      responses:
        "200": { description: They do. }
        "503": { $ref: "#/components/responses/Retry" }
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether this coordinator can use the ledger, for a load balancer
      description: It turns to 503 within 3 s of losing the archive or the leader, if its workers all serve another ledger, or if it could not save a batch. A shortage of workers does not change it, but a lone coordinator that needs workers waits for its first.
      security: []
      responses:
        "200": { description: "It can. A caller with a token is told `Tutti-Role`: `leader`, `standby`, or `cut-off` if it has not lately heard most coordinators." }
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
        everything. A token may be for just one queue. It can then neither read nor touch another, nor change the fleet or
        any queue's settings. A request beyond its token gets 403. When a token is removed, its open connections are closed.
  parameters:
    AtLeast:
      name: at-least
      in: query
      description: >-
        An id that the queue is known to have given out. If this ledger has not, the answer is 503 with `last_accepted`, and
        never 404 or a short list. A route of the whole fleet counts the ids of the token's queue, or else of `default`.
      schema: { type: integer, minimum: 0 }
    Rewind:
      name: rewind
      in: query
      description: Prove the batch wherever it starts, as after a reorg. A repeat must make the same choice.
      schema: { type: boolean, default: false }
    RewindFrom:
      name: rewind-from
      in: query
      description: >-
        As `rewind`, but save the batch only if the last proof ends at this state, or if the chain has no proof. Give the
        state's words as a receipt spells them, with commas between. A request's head may have 16 KiB, so for a long state give
        `blake3:` and the hex of the BLAKE3 digest of its words' bytes.
      schema: { type: string, pattern: "^(blake3:[0-9a-fA-F]{64}|0x[0-9a-fA-F]{64}(,0x[0-9a-fA-F]{64})*)$" }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        A name for this batch, bare or in double quotes. A key seen before gets its first id again, even while new batches
        are refused. A batch that names its id needs none.
      schema: { type: string, minLength: 1, maxLength: 255 }
    ContentDigest:
      name: Content-Digest
      in: header
      description: >-
        The body's SHA-256 in base64, as `sha-256=:DIGEST:` (RFC 9530). A body that does not match gets 503, and is not
        saved. A streamed body may have it as a trailer, after the header `Trailer: Content-Digest`.
      schema: { type: string }
    UploadOffset:
      name: Upload-Offset
      in: header
      required: true
      description: How many bytes the body leaves out. Any number will do that is no more than the coordinator holds.
      schema: { type: integer, minimum: 0 }
    UploadComplete:
      name: Upload-Complete
      in: header
      required: true
      description: It must be `?1`, since the end of the body seals the batch.
      schema: { type: string }
    PrefixDigest:
      name: Tutti-Prefix-Digest
      in: header
      required: true
      description: The SHA-256 of the bytes that are left out, spelt as a `Content-Digest`. No other bytes are put in their place.
      schema: { type: string }
    ReprDigest:
      name: Repr-Digest
      in: header
      description: The `Content-Digest` that the whole body would have had.
      schema: { type: string }
    Queue:
      name: queue
      in: path
      required: true
      description: The queue's name, of lower-case letters, digits and hyphens.
      schema: { type: string }
    Cadence:
      name: cadence
      in: query
      description: How often a batch is expected, in seconds. That many have their time on the fleet reserved.
      schema: { type: integer, minimum: 1 }
    Deadline:
      name: deadline
      in: query
      description: The wait that batches should stay under, in seconds. Giving one brings a queue out of the background.
      schema: { type: integer, minimum: 1 }
    Background:
      name: background
      in: query
      description: Reserve nothing, and get the time that other queues leave.
      schema: { type: boolean }
    BacklogMax:
      name: backlog_max
      in: query
      description: With this many batches waiting, new ones are refused.
      schema: { type: integer, minimum: 1 }
    KeepOutcomes:
      name: keep_outcomes
      in: query
      description: It changes nothing, since the ledger keeps every outcome.
      deprecated: true
      schema: { type: integer, minimum: 1 }
    DryRun:
      name: dry_run
      in: query
      description: Only say whether the queue would fit. The answer is 200 either way.
      schema: { type: boolean, default: false }
    Force:
      name: force
      in: query
      description: Go ahead even if the queue does not fit. Deadlines may then be missed.
      schema: { type: boolean, default: false }
    Ticket:
      name: Tutti-Ticket
      in: header
      description: >-
        Keeps a copy of this request that arrives late from undoing a later change. Send `none` first, and then the ticket
        that comes with the 412. A ticket is out of date once the queue has had another change, or the leader has changed,
        or the worker to drain has connected again. Without this header the change is made whenever the request arrives.
      schema: { type: string }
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
    Forbidden:
      description: The token's role does not allow this, the token is for another queue, or a web page of another origin sent it.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    NoSuchQueue:
      description: There is no such queue.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    NeedsTicket:
      description: Nothing was changed, since the request's ticket is out of date.
      headers:
        Tutti-Ticket:
          required: true
          description: The ticket to send it with, if the change is still wanted.
          schema: { type: string }
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Retry:
      description: The cluster cannot do this now. A change that is no upload may have been made all the same.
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
        lost_batch_id:
          description: The id that this Idempotency-Key had until a restore lost that batch. That id may have a proof too.
          type:
          - integer
          - 'null'
      required:
      - batch_id
      type: object
    Batch:
      description: A batch as the cluster reports it. Once it is published, its JSON has the fields of a receipt, among others.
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
      - description: It has no proof, and its `code` says why. This is an outcome, and never changes.
        properties:
          reason:
            description: Why, for people. It names the slice and the payment or constraint, or the batch of the last proof.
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
        cancelled:
          description: True while a batch that is cancelled waits for its turn to fail. Otherwise this is absent.
          type: boolean
        code:
          anyOf:
          - $ref: '#/components/schemas/FailureCode'
          - type: 'null'
          description: The kind of failure, if it has failed. This is absent if it is `lost`, and from outcomes that were stored without one.
        key:
          description: The verifying key that its outcome is for, as 0x and the hex of keccak256("tutti/v1/key" ‖ key). It is absent until there is an outcome, and for a batch that a restore has lost.
          type:
          - string
          - 'null'
        lost:
          description: True if a restore of the ledger has lost this batch, or what became of it. Its state is then `failed`, but it may have been proven, and a receipt that was published for it is still valid. Otherwise this is absent.
          type: boolean
        rewinds:
          description: True while a batch that may rewind the chain has no outcome. Its proof can leave earlier proofs on an abandoned branch, so settle none until then. Otherwise this is absent.
          type: boolean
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
          description: Since its first order, or since its seal if that was later.
          type: number
        id:
          description: Its id, once it is saved.
          type:
          - integer
          - 'null'
        job:
          description: Its name since the upload.
          type: integer
        open:
          description: Whether its upload is still going on.
          type: boolean
        queue:
          description: Its queue.
          type: string
        round:
          description: The round under way.
          type: string
        slices:
          description: Each slice, in order.
          items:
            $ref: '#/components/schemas/SliceView'
          type: array
      required:
      - queue
      - job
      - open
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
        state_length:
          description: How many words a state has, or 0 if proofs do not chain. A statement begins with its first state and its last.
          type:
          - integer
          - 'null'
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
          description: The age of its last heartbeat. It sends ten a second.
          type: integer
        up:
          description: Whether the leader has heard from it in the last few seconds, and it can serve.
          type: boolean
        url:
          description: 'Where it serves this API: its `--api-url`. Empty unless it is up.'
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
    CopyKind:
      description: The two groups of a ledger's copies.
      oneOf:
      - const: archive
        description: The folder, the bucket or the members.
        type: string
      - const: mirror
        description: A coordinator's disk.
        type: string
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
      required:
      - expires_at
      - rotating
      - workers_on_old_authority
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
    FailureCode:
      description: The kind of a failure. A later release may add kinds.
      oneOf:
      - const: invalid
        description: The circuit refuses the batch, or a constraint is broken. The same batch would fail again.
        type: string
      - const: circuit_crashed
        description: 'The circuit''s code crashed on the batch, on the leader and on workers. The batch may be valid: mend the circuit, and submit it again.'
        type: string
      - const: over_limit
        description: 'The circuit''s code passed the coordinators'' limit of time or memory. The batch may be valid: raise the limit that the reason names, and submit it again.'
        type: string
      - const: broken_chain
        description: It does not start where the last proof ended.
        type: string
      - const: cancelled
        description: Somebody cancelled it.
        type: string
      - const: body_lost
        description: The cluster lost every copy of its body. Submit it again.
        type: string
      - const: unsound_keys
        description: Its keys are unsound, so the cluster proves nothing with them. Submit it again under new keys.
        type: string
    FetchProgress:
      description: How far the workers have got with the set of keys beside a queue's current one. It prints as a sentence.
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
          description: 'How many must: all live ones that are not stuck, at least half, and no fewer than are needed.'
          type: integer
      required:
      - name
      - ready
      - workers_ready
      - workers_wanted
      - problems
      type: object
    Fit:
      description: Whether a fleet can serve its queues with one more, or with one changed. It prints as a sentence.
      properties:
        disk_bytes:
          description: The room for keys on the worker that has least, for each of its cores.
          type: integer
        disk_bytes_needed:
          description: The room that the keys of all the queues take, for each core.
          type: integer
        fits:
          description: Whether there are enough workers, with enough disk. A background queue needs only the disk.
          type: boolean
        workers:
          description: The workers that are alive.
          type: integer
        workers_needed:
          description: How many like them keep every cadence and every deadline, even if all queues send a batch at once.
          type: integer
      required:
      - fits
      - workers
      - workers_needed
      - disk_bytes
      - disk_bytes_needed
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
        smaller_keys:
          description: The same for each of its smaller sizes, while the leader has the set open.
          items:
            type: string
          type: array
      required:
      - name
      - key
      - role
      - insecure
      type: object
    KeySets:
      description: Every set of keys that a queue has had.
      properties:
        fetching:
          anyOf:
          - $ref: '#/components/schemas/FetchProgress'
          - type: 'null'
          description: How far the workers have got with the set that is in service beside the current one, if there is one.
        sets:
          description: In the order in which they were added.
          items:
            $ref: '#/components/schemas/KeySet'
          type: array
      required:
      - sets
      type: object
    LedgerCopy:
      description: One copy of the ledger.
      properties:
        confirmed:
          description: The last entry that a mirror knows to be confirmed, as `ERA/SLOT`.
          type:
          - string
          - 'null'
        detail:
          description: What it is doing, and what an operator should do, if anything.
          type: string
        kind:
          $ref: '#/components/schemas/CopyKind'
          description: Which kind of copy it is.
        name:
          description: '`archive`, or the name of a mirror''s coordinator, or its address if the leader has not heard from it.'
          type: string
        silent_ms:
          description: The age of its last answer to the leader. Null if it has given none.
          type:
          - integer
          - 'null'
        works:
          description: Whether it has lately answered, and told of no trouble.
          type: boolean
      required:
      - name
      - kind
      - works
      - detail
      type: object
    LedgerMember:
      description: One member of the ledger's archive.
      properties:
        address:
          description: Its host and port.
          type: string
        detail:
          description: What it is doing, and what an operator should do, if anything.
          type: string
        release:
          description: The release of Tutti that it runs, if it has said.
          type:
          - string
          - 'null'
        silent_ms:
          description: The age of its last answer to the leader, which asks every second. Null if it has given none.
          type:
          - integer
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
      - description: The batch's upload has ended. Until then its slices' inputs were still coming.
        properties:
          job:
            type: integer
          what:
            const: sealed
            type: string
        required:
        - what
        - job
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
      - description: A worker was proven wrong, and gets no work for a while.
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
      - description: A zone's network is so slow that its workers are given no work, or else they are given work again.
        properties:
          is_left_out:
            type: boolean
          what:
            const: slow_zone
            type: string
          zone:
            type: string
        required:
        - what
        - zone
        - is_left_out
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
        last_accepted:
          description: The queue's last id, if the request named an id that does not fit it.
          type:
          - integer
          - 'null'
        last_proof:
          description: The batch of the chain's last proof, if that does not end at the state which `rewind-from` named.
          type:
          - integer
          - 'null'
        source:
          description: Always `tutti`. An error without it is a gateway's, and says nothing of the request, which may have got through.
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
    Queue:
      description: One queue's settings, and how it is doing.
      properties:
        admitting:
          description: Whether a new batch would be taken now. If only the smaller sizes would, `problems` says so.
          type: boolean
        backlog:
          description: Batches that are saved and have no outcome yet.
          type: integer
        backlog_max:
          description: With this many batches waiting for their proofs, new ones are refused.
          type: integer
        cadence_s:
          description: How often it expects a batch. That many have their time on the fleet reserved.
          type: integer
        core_seconds:
          description: The time that workers' cores have spent on its batches, under the present leader.
          type: number
        deadline_s:
          description: The wait that its batches should stay under. Null for a background queue, which gets the time that others leave.
          type:
          - integer
          - 'null'
        deadlines_missed:
          description: How many of its proofs have ever come after their deadline.
          type: integer
        keep_outcomes:
          description: Always null, since the ledger keeps every outcome.
          type:
          - integer
          - 'null'
        keys:
          description: The name of the keys that its new batches are saved under.
          type: string
        last_accepted:
          description: The last id given out.
          type: integer
        last_published:
          description: The last id that has an outcome.
          type: integer
        late:
          description: Whether that is longer than the deadline.
          type: boolean
        name:
          description: Its name.
          type: string
        oldest_wait_ms:
          description: How long the oldest of the backlog has waited.
          type: integer
        open:
          description: Uploads that the leader is still receiving.
          type: integer
        problems:
          description: What is wrong with it, and what to do about that.
          items:
            type: string
          type: array
        workers_busy:
          description: How many workers are on its batches now.
          type: integer
        workers_reserved:
          description: How many workers its batches keep busy on average, with a margin. Null until that has been measured, and for a background queue.
          type:
          - number
          - 'null'
      required:
      - name
      - keys
      - cadence_s
      - backlog_max
      - admitting
      - backlog
      - open
      - last_accepted
      - last_published
      - oldest_wait_ms
      - late
      - deadlines_missed
      - workers_busy
      - core_seconds
      - problems
      type: object
    Receipt:
      description: All that a verifier needs besides the key, and all that may be shown to someone who must not learn the witness.
      properties:
        batch_id:
          description: The batch's place in the order.
          type: integer
        proof:
          description: The proof, as 0x and lower-case hex.
          type: string
        public_inputs:
          description: The statement's words, each as 0x and lower-case hex.
          items:
            type: string
          type: array
      required:
      - batch_id
      - public_inputs
      - proof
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
        has_input:
          description: Whether its input has come.
          type: boolean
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
      - has_input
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
        queues:
          description: Every queue, the oldest first.
          items:
            $ref: '#/components/schemas/Queue'
          type: array
        revoked:
          description: The names of the workers that are revoked.
          items:
            type: string
          type: array
        summary:
          $ref: '#/components/schemas/Summary'
          description: The totals, as the oldest queue sees them.
        workers:
          description: Every worker that this leader has met, but for those that joined with a token and have gone.
          items:
            $ref: '#/components/schemas/WorkerView'
          type: array
        workers_unseen:
          description: How many expected workers this leader has never met. It is 0 if any worker has joined with a token.
          type: integer
      required:
      - summary
      - queues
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
        estimated:
          description: Whether the two times above rest on two clocks that no coordinator could compare, as after a restart of every machine. The batch then counts as late only if this leader alone has had it for longer than its deadline.
          type: boolean
        from_seal_ms:
          description: From the end of the upload, its seal, to the outcome. For a batch that is sent while it fills, this is the wait.
          type: integer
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
          description: From the first order, or from the seal if that was later, to the outcome.
          type: number
        rounds_ms:
          description: Each round's time after the seal, its combining included.
          items:
            type: number
          type: array
        save_ms:
          description: Writing it to the ledger. Round 1 is under way meanwhile.
          type:
          - integer
          - 'null'
        split_ms:
          description: Cutting up what was left of the batch at the end of its upload.
          type:
          - integer
          - 'null'
        stand_ins:
          description: How many times a further worker was brought to a slice. Hundreds are routine in a large cluster.
          type: integer
        total_ms:
          description: From the start of the upload to the outcome.
          type: integer
        upload_ms:
          description: Reading the upload. Like `split_ms` and `save_ms`, it is null if another leader took the batch.
          type:
          - integer
          - 'null'
        work:
          description: The cost of all the tasks that were reported, in MSMs.
          type: number
        work_before_seal:
          description: The part of `work` that was reported before the seal.
          type: number
        work_duplicate:
          description: The part of `work` that was done twice or thrown away.
          type: number
      type: object
    Status:
      description: The health of the cluster and of one of its queues, as the leader sees it.
      properties:
        admitting:
          description: Whether a new batch would be taken now. If only the smaller sizes would, `problems` says so.
          type: boolean
        backlog:
          description: Batches that are saved and have no outcome yet.
          type: integer
        circuit:
          anyOf:
          - $ref: '#/components/schemas/Circuit'
          - type: 'null'
          description: What the queue proves. Null while the leader cannot open its keys.
        coordinators:
          description: The coordinators that the leader has heard from since it started, by name.
          items:
            $ref: '#/components/schemas/Coordinator'
          type: array
        copies:
          description: 'The ledger''s copies: its archive, and then each coordinator''s mirror.'
          items:
            $ref: '#/components/schemas/LedgerCopy'
          type: array
        credentials:
          anyOf:
          - $ref: '#/components/schemas/Credentials'
          - type: 'null'
          description: When the certificates expire, and whose are old or revoked.
        deadline_ms:
          description: The wait that operators want batches to stay under; 0 for a background queue.
          type: integer
        deadlines_missed:
          description: How many proofs have ever come after that.
          type: integer
        epoch:
          description: Rises with each change of leader.
          type: integer
        insecure_keys:
          description: Whether the keys come from the public test seed, so that anyone can forge proofs.
          type: boolean
        keys:
          anyOf:
          - $ref: '#/components/schemas/KeyKind'
          - type: 'null'
          description: Who could forge proofs. Null while the leader cannot open the queue's keys.
        keys_missing:
          description: Keys that live workers have still to fetch.
          type: integer
        last_accepted:
          description: The last id given out.
          type: integer
        last_pruned:
          description: The last id whose outcome was deleted before this ledger was imported; 0 if none was.
          type: integer
        last_published:
          description: The last id that has an outcome.
          type: integer
        leader:
          description: The coordinator that leads.
          type: string
        ledger:
          description: The members that keep the ledger's archive, as they were a moment ago. A folder or a bucket has none.
          items:
            $ref: '#/components/schemas/LedgerMember'
          type: array
        ledger_id:
          description: The ledger's id, as the header `Tutti-Ledger` takes it.
          type: string
        name:
          description: The coordinator that was asked.
          type: string
        notices:
          description: The risks that the operator has chosen. No setting adds one at present.
          items:
            type: string
          type: array
        problems:
          description: What is wrong, and what to do about it.
          items:
            type: string
          type: array
        queue:
          description: The queue that this is about.
          type: string
        queues:
          description: Every queue that the caller's token is for, the oldest first.
          items:
            $ref: '#/components/schemas/Queue'
          type: array
        ready:
          description: Whether every expected worker is alive and holds all its keys, and none is in a long try.
          type: boolean
        removed_queues:
          description: The names of the removed queues that the token is for. Their outcomes can still be read.
          items:
            type: string
          type: array
        workers:
          $ref: '#/components/schemas/Workers'
          description: The workers.
      required:
      - name
      - leader
      - epoch
      - queue
      - admitting
      - ready
      - workers
      - keys_missing
      - backlog
      - last_accepted
      - last_published
      - last_pruned
      - deadline_ms
      - deadlines_missed
      - problems
      - insecure_keys
      - queues
      - coordinators
      - ledger
      type: object
    Summary:
      description: The fleet in a few numbers, as the clients of one queue see it.
      properties:
        admitting_full:
          description: Whether the workers and the backlog would let in a batch of the largest size.
          type: boolean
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
          description: Whether every expected worker is alive and holds all of its keys, and none is in a long try.
          type: boolean
        slices_unserved:
          description: Slices whose key no live worker holds.
          type: integer
        slices_without_stand_in:
          description: Slices whose key only one live worker holds.
          type: integer
        wanted:
          description: How many workers the fleet should have, for all its queues.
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
        queue:
          description: The queue whose batch it is working on, if any.
          type:
          - string
          - 'null'
        release:
          description: The release of Tutti that it runs.
          type: string
        slices:
          description: The oldest queue's slices that it starts on. A spare has none.
          items:
            type: integer
          type: array
        slowness:
          description: Its core's time for a task, over a typical worker's.
          type: number
        state:
          $ref: '#/components/schemas/WorkerState'
          description: How it is doing.
        transient:
          description: Whether it joined with a token, and so is forgotten once it has gone.
          type: boolean
        usage:
          $ref: '#/components/schemas/Usage'
          description: What it last reported of its CPU time and memory.
        zone:
          description: Its zone. Empty if it was given none.
          type: string
      required:
      - name
      - host
      - kernels
      - release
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
          description: How many like these it takes to keep the cadence. Null until it is measured.
          type:
          - integer
          - 'null'
        needed:
          description: With fewer alive, new batches are refused.
          type: integer
        quarantined:
          description: How many are in quarantine for a wrong reply.
          type: integer
        wanted:
          description: How many the fleet should have, for all its queues. An autoscaler follows this.
          type: integer
      required:
      - alive
      - needed
      - expected
      - quarantined
      type: object
