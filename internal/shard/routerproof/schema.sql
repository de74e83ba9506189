-- The hash of each key of a router's secret.
CREATE TABLE IF NOT EXISTS pgrekey.router_verifier (verifier bytea PRIMARY KEY, purpose text NOT NULL);

-- Reports whether proof is the result of ComputeProof for this backend. Only a SECURITY DEFINER function can call it with success.
CREATE OR REPLACE FUNCTION pgrekey.is_proof_valid(proof_purpose text, proof text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM FROM pgrekey.router_verifier WHERE purpose = proof_purpose
        AND verifier = sha256(bit_send(proof::bit(256) # ('x' || encode(sha256(verifier || int4send(pg_backend_pid())), 'hex'))::bit(256)));
    RETURN FOUND;
END $$;

-- Raises the error that IsRefusal recognizes.
CREATE OR REPLACE FUNCTION pgrekey.refuse_proof(action text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE insufficient_privilege USING MESSAGE = 'only a pgrekey router can ' || action;
END $$;
