// Runs the shared test vectors through the package's public API, in Node.js or in a page.

/**
 * Returns, for each vector of a file, what the library answered in the form of
 * `want`. Only a VerificationError counts as a rejection. It is self-contained,
 * so that its source can be sent to a browser.
 */
export async function answerVectors(library, file) {
  const { Verifier, VerificationError, checkConsistency, fromHex, toHex, txnVerdict } = library;
  const hex = (text) => fromHex(text ?? "");
  // The vectors leave out whatever is empty, 0 or false, except `present`.
  const sparse = (object) =>
    Object.fromEntries(Object.entries(object).filter(([name, v]) => name === "present" ? v !== undefined : v && v.length !== 0));
  const optional = (bytes) => bytes && toHex(bytes);
  const ofHeader = ({ header, lost }) => header && { epoch: header.epoch, root: toHex(header.root), time_ms: header.timeMs, lost };
  const ofAnswer = (a) => ({
    present: a.present,
    value: optional(a.value),
    records: a.records?.map((r) => sparse({ key: toHex(r.key), value: optional(r.value), value_hash: toHex(r.valueHash) })),
    answers: a.answers?.map((one) => sparse(ofAnswer(one))),
    complete: a.complete,
    next: optional(a.next),
  });

  const shared = await Verifier.create(hex(file.registry_key));
  const answer = async (v) => {
    const own = v.registry_key ?? (v.witnesses || v.need_witnesses || v.history ? file.registry_key : undefined);
    const policy = { keys: v.witnesses ?? [], need: v.need_witnesses ?? 0 };
    const verifier = own ? await Verifier.create(hex(own), policy, v.history) : shared;
    const [root, proofs] = [hex(v.root), (v.proofs ?? []).map(hex)];
    const question = { start: hex(v.start), end: hex(v.end), limit: v.limit ?? 0, keysOnly: v.keys_only ?? false, descending: v.descending };
    switch (v.kind) {
      case "key":
        return ofAnswer(verifier.checkKey(root, hex(v.key), proofs[0]));
      case "keys":
        return ofAnswer({ answers: verifier.checkMany(root, v.keys.map(hex), proofs.map((proof, i) => ({ indexes: v.indexes[i], proof }))) });
      case "range":
        return ofAnswer(verifier.checkRange(root, question, proofs));
      case "segment":
        return ofAnswer(verifier.checkSegment(root, question, proofs[0]));
      case "unchanged":
        verifier.checkUnchanged(v.shard ?? 0, { root, proof: proofs[0] }, { root: hex(v.newer_root), proof: proofs[1] });
        return {};
      case "changes":
        return { slots: verifier.checkChanges(v.shard ?? 0, root, hex(v.newer_root), proofs[0]) };
      case "diff": {
        const spans = v.spans.flatMap((start, i) => (i % 2 ? [] : { start: hex(start), end: hex(v.spans[i + 1]) }));
        const held = (v.held ?? []).map((r) => ({ key: hex(r.key), valueHash: hex(r.value_hash) }));
        return ofAnswer({ answers: verifier.checkDiff(root, spans, held, question.keysOnly, proofs[0]) });
      }
      case "signed_root":
        return ofHeader(verifier.checkSignedRoot(hex(v.data)));
      case "consistency":
        checkConsistency({ size: v.older_size ?? 0, hash: hex(v.older_hash) }, { size: v.newer_size ?? 0, hash: hex(v.newer_hash) }, proofs);
        return {};
      case "registry_key":
        await Verifier.create(hex(v.data));
        return {};
      case "receipt": {
        const shown = verifier.checkReceipt(hex(v.data), v.root && root, v.epoch);
        return { ...ofAnswer(shown), ...ofHeader(shown) };
      }
      default:
        throw new Error(`${v.name}: unknown kind ${v.kind}`);
    }
  };

  const answers = [];
  const rejected = (error) => (error instanceof VerificationError ? null : Promise.reject(error));
  const verdictsOf = async (v) => {
    const shown = shared.checkStatement(hex(v.statement)).checkOutcomes(hex(v.proof));
    return v.requests.map((r) => shown.verdict({ key: hex(r.key), fingerprint: hex(r.fingerprint), idEpoch: r.id_epoch, deadline: r.deadline }));
  };
  for (const { name, keys, conditional, want } of file.transactions ?? []) answers.push({ name, got: txnVerdict(keys, conditional), want });
  for (const vector of file.vectors) {
    if (vector.requests) {
      answers.push({ name: vector.name, got: await verdictsOf(vector).catch(rejected), want: vector.want });
      continue;
    }
    const got = await answer(vector).then(sparse, rejected);
    answers.push({ name: vector.name, got, want: vector.want && sparse({ ...vector.want, answers: vector.want.answers?.map(sparse) }) });
  }
  return answers;
}
