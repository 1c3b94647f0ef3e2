(* The words in which the theorem is stated: a key, an honest key, and a witness.

   Coq checks that the proof follows from these definitions, but not that they say what SPEC.md says.
   So A REVIEWER MUST READ THIS FILE. README.md explains the notation. *)
From Coq Require List.
From mathcomp Require Import all_ssreflect all_algebra.
Import GRing.Theory.
Local Open Scope ring_scope.

(* A verifying key and its public inputs. Each commitment is replaced by the polynomial behind it, written as a
   function of Y and then X. The theorem is for every choice of all of these. *)
Class statement := {
  F : finFieldType;                  (* the scalars: any finite field *)
  T : nat;                           (* rows in a slice *)
  M : nat;                           (* slices *)
  omega : F;                         (* row j is at X = omega^j *)
  mu : F;                            (* slice i is at Y = mu^i *)
  u : F;                             (* keeps the three columns' labels apart *)
  delta : F;                         (* keeps the slices' labels apart *)
  inputs : nat;                      (* how many public inputs there are *)
  input : nat -> F;                  (* the k-th of them *)
  (* The seven selectors. *)
  Qa : F -> F -> F; Qb : F -> F -> F; Qc : F -> F -> F; Qm : F -> F -> F;
  Qa5 : F -> F -> F; Qb5 : F -> F -> F; Qk : F -> F -> F;
  (* The three columns of the permutation. *)
  Sa : F -> F -> F; Sb : F -> F -> F; Sc : F -> F -> F
}.

Section Model.
Context {K : statement}.

(* P holds for almost every challenge: there is a set of at most n bad ones, and P holds for all the others.
   A uniform challenge is bad with probability at most n / |F|. *)
Definition almost (n : nat) (P : F -> Prop) :=
  exists2 bad : {set F}, (#|bad| <= n)%N & forall x, x \notin bad -> P x.

(* f is a polynomial of degree at most n. A polynomial's size is its degree plus one. *)
Definition degree (n : nat) (f : F -> F) :=
  exists2 p : {poly F}, (size p <= n.+1)%N & forall x, f x = p.[x].

(* P has degree at most n in each of its two variables. *)
Definition bidegree (n : nat) (P : F -> F -> F) :=
  (forall y, degree n (fun x => P y x)) /\ (forall x, degree n (fun y => P y x)).

(* A cell is a slice i, a row j, and a column s, which is 0 for A, 1 for B and 2 for C.
   Coq pairs them as ((i, j), s), so for a cell c they are c.1.1, c.1.2 and c.2. *)
Definition cell := ('I_M * 'I_T * 'I_3)%type.

(* A cell's label is u^s * omega^j + delta * mu^i, as above equation (2) of SPEC.md. *)
Definition label (c : cell) : F := u ^+ c.2 * omega ^+ c.1.2 + delta * mu ^+ c.1.1.

(* What three columns hold in a cell: the s-th of them, at (mu^i, omega^j). *)
Definition value (A B C : F -> F -> F) (c : cell) : F :=
  nth A [:: A; B; C] c.2 (mu ^+ c.1.1) (omega ^+ c.1.2).

(* All that the theorem assumes of the key. It is the key of a circuit in which cell c must equal cell (next c), and no
   power of X or Y in the setup is above d. *)
Record honest (d : nat) (next : cell -> cell) : Prop := {
  omega_root : T.-primitive_root omega;            (* omega has order T *)
  mu_root : M.-primitive_root mu;                  (* mu has order M *)
  two_rows : (1 < T)%N;
  inputs_fit : (inputs <= T)%N;
  shape_fits : (T <= d)%N /\ (M <= d)%N;
  key_degree : List.Forall (bidegree d) [:: Qa; Qb; Qc; Qm; Qa5; Qb5; Qk; Sa; Sb; Sc];
  labels_differ : injective label;                 (* no two cells have the same label *)
  copies_in_key : forall c, value Sa Sb Sc c = label (next c)
}.

(* Equation (1), without its public inputs. *)
Definition gate (A B C : F -> F -> F) (y x : F) : F :=
  Qa y x * A y x + Qb y x * B y x + Qc y x * C y x + Qm y x * A y x * B y x
  + Qa5 y x * A y x ^+ 5 + Qb5 y x * B y x ^+ 5 + Qk y x.

(* What the theorem concludes. The gate of every row j of every slice i gives zero, except that the first rows of
   slice 0 give the public inputs. And every cell equals its successor, in whichever slice that is. *)
Definition witness (next : cell -> cell) (A B C : F -> F -> F) : Prop :=
  (forall (i : 'I_M) (j : 'I_T),
     gate A B C (mu ^+ i) (omega ^+ j) = if (i == 0%N :> nat) && (j < inputs)%N then input j else 0)
  /\ forall c, value A B C c = value A B C (next c).
End Model.
