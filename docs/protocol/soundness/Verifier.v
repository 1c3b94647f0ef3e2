(* Written by translate.py from verify.py. Do not edit. *)
From mathcomp Require Import all_ssreflect all_algebra.
Require Import Model.
Local Open Scope ring_scope.

Section Verifier.
Context {K : statement}.

Definition lagrange (n : nat) (root : F) (k : nat) (x : F) : F :=
  (((root ^+ k) * ((x ^+ n) - 1)) * ((n%:R * (x - (root ^+ k))) ^-1)).

(* The verifier accepts: neither challenge is on its domain, and the pairing check holds, as an equation between
   polynomials in y and x. Nobody needs to read that equation. Steps.v proves that it is (7) + t * (8) of SPEC.md. *)
Definition accepts (A B C Z W H0 H1 H2 H3 H4 Hy Px Py Pw : F -> F -> F)
    (a b c sa sb z' w w' eta gamma lam alpha beta nu t : F) : Prop :=
  (alpha ^+ T) != 1
  /\ (beta ^+ M) != 1
  /\ forall y x : F, ((((0 + (1 * ((((((0 + ((- (alpha * omega)) * ((((((((((((((((((((((0 + (a * Qa y x)) + (b *
    Qb y x)) + (c * Qc y x)) + ((a * b) * Qm y x)) + ((a ^+ 5) * Qa5 y x)) + ((b ^+ 5) * Qb5 y x)) + (1 * Qk y x))
    + ((nu ^+ 4) * Sa y x)) + ((nu ^+ 5) * Sb y x)) + (((- (((lam * (z' + (lagrange T omega (T - 1)%N alpha * (w'
    - w)))) * ((a + (eta * sa)) + gamma)) * ((b + (eta * sb)) + gamma))) * eta) * Sc y x)) + (nu * A y x)) + ((nu
    ^+ 2) * B y x)) + ((nu ^+ 3) * C y x)) + (((lam * (((1 * ((a + (eta * ((1 * alpha) + (delta * beta)))) +
    gamma)) * ((b + (eta * ((u * alpha) + (delta * beta)))) + gamma)) * ((c + (eta * (((u ^+ 2) * alpha) + (delta
    * beta)))) + gamma))) + ((lam ^+ 2) * lagrange T omega 0 alpha)) * Z y x)) + ((nu ^+ 6) * W y x)) + (((1 -
    (alpha ^+ T)) * ((alpha ^+ T) ^+ 0)) * H0 y x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 1)) * H1 y x)) +
    (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 2)) * H2 y x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 3)) * H3 y
    x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 4)) * H4 y x)) + ((1 - (beta ^+ M)) * Hy y x)) + ((- (((lagrange
    M mu 0 beta * (\sum_(k < inputs) (input k * lagrange T omega k alpha))) + ((((((lam * (z' + (lagrange T omega
    (T - 1)%N alpha * (w' - w)))) * ((a + (eta * sa)) + gamma)) * ((b + (eta * sb)) + gamma)) * (c + gamma)) +
    (((lam ^+ 2) * lagrange T omega 0 alpha) * w)) - (((lam ^+ 3) * lagrange M mu 0 beta) * (w - 1)))) + (((((((nu
    ^+ 1) * a) + ((nu ^+ 2) * b)) + ((nu ^+ 3) * c)) + ((nu ^+ 4) * sa)) + ((nu ^+ 5) * sb)) + ((nu ^+ 6) * w))))
    * 1)))) + ((- alpha) * ((0 + (1 * Z y x)) + ((- z') * 1)))) + (((- alpha) * (alpha * omega)) * Px y x)) +
    (beta * Py y x)) + (t * ((0 + (1 * W y x)) + ((- w') * 1)))) + ((t * (beta * mu)) * Pw y x)))) + (x * (((0 +
    (1 * ((((((((((((((((((((((0 + (a * Qa y x)) + (b * Qb y x)) + (c * Qc y x)) + ((a * b) * Qm y x)) + ((a ^+ 5)
    * Qa5 y x)) + ((b ^+ 5) * Qb5 y x)) + (1 * Qk y x)) + ((nu ^+ 4) * Sa y x)) + ((nu ^+ 5) * Sb y x)) + (((-
    (((lam * (z' + (lagrange T omega (T - 1)%N alpha * (w' - w)))) * ((a + (eta * sa)) + gamma)) * ((b + (eta *
    sb)) + gamma))) * eta) * Sc y x)) + (nu * A y x)) + ((nu ^+ 2) * B y x)) + ((nu ^+ 3) * C y x)) + (((lam *
    (((1 * ((a + (eta * ((1 * alpha) + (delta * beta)))) + gamma)) * ((b + (eta * ((u * alpha) + (delta * beta))))
    + gamma)) * ((c + (eta * (((u ^+ 2) * alpha) + (delta * beta)))) + gamma))) + ((lam ^+ 2) * lagrange T omega 0
    alpha)) * Z y x)) + ((nu ^+ 6) * W y x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 0)) * H0 y x)) + (((1 -
    (alpha ^+ T)) * ((alpha ^+ T) ^+ 1)) * H1 y x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 2)) * H2 y x)) +
    (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 3)) * H3 y x)) + (((1 - (alpha ^+ T)) * ((alpha ^+ T) ^+ 4)) * H4 y
    x)) + ((1 - (beta ^+ M)) * Hy y x)) + ((- (((lagrange M mu 0 beta * (\sum_(k < inputs) (input k * lagrange T
    omega k alpha))) + ((((((lam * (z' + (lagrange T omega (T - 1)%N alpha * (w' - w)))) * ((a + (eta * sa)) +
    gamma)) * ((b + (eta * sb)) + gamma)) * (c + gamma)) + (((lam ^+ 2) * lagrange T omega 0 alpha) * w)) - (((lam
    ^+ 3) * lagrange M mu 0 beta) * (w - 1)))) + (((((((nu ^+ 1) * a) + ((nu ^+ 2) * b)) + ((nu ^+ 3) * c)) + ((nu
    ^+ 4) * sa)) + ((nu ^+ 5) * sb)) + ((nu ^+ 6) * w)))) * 1)))) + (1 * ((0 + (1 * Z y x)) + ((- z') * 1)))) +
    ((alpha + (alpha * omega)) * Px y x)))) + ((x ^+ 2) * (0 + ((-1) * Px y x)))) + (y * ((0 + ((-1) * Py y x)) +
    ((- t) * Pw y x)))) = 0.

(* The game, to be read from the top. At each `forall` the prover moves, knowing all that is above. At each `almost` a
   challenge is drawn, and its bad set can depend only on what is above. If the verifier then accepts, the claim holds.
   The order is that in which verify.py hashes the proof's bytes. *)
Definition acceptance_implies (claim : _ -> _ -> _ -> Prop) d
    bad_eta bad_gamma bad_lam bad_alpha bad_beta bad_nu bad_t :=
  forall A B C, bidegree d A -> bidegree d B -> bidegree d C ->
  almost bad_eta (fun eta =>
  almost bad_gamma (fun gamma =>
  forall Z W, bidegree d Z -> bidegree d W ->
  almost bad_lam (fun lam =>
  forall H0 H1 H2 H3 H4, bidegree d H0 -> bidegree d H1 -> bidegree d H2 -> bidegree d H3 -> bidegree d H4 ->
  almost bad_alpha (fun alpha =>
  forall Hy, bidegree d Hy ->
  almost bad_beta (fun beta =>
  forall a b c sa sb z' w w',
  almost bad_nu (fun nu =>
  forall Px Py Pw, bidegree d Px -> bidegree d Py -> bidegree d Pw ->
  almost bad_t (fun t =>
  accepts A B C Z W H0 H1 H2 H3 H4 Hy Px Py Pw a b c sa sb z' w w' eta gamma lam alpha beta nu t ->
  claim A B C))))))).
End Verifier.
