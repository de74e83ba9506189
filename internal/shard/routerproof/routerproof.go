// Package routerproof authorizes what only a router may do on a shard. A router uses its client's role, which may also log in there.
//
// As in SCRAM, a shard stores only the hash of a key. A proof is the key under a mask that depends on that hash and on the backend.
// So neither the shard's tables nor a logged proof alone authorize another session. See journal/decisions/router-proofs.md.
package routerproof

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed" // Required by go:embed.
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// SchemaSQL is part of the schema pgrekey.
//
//go:embed schema.sql
var SchemaSQL string

// Purpose selects one key of a secret. Each has its own, because the application can see some proofs.
type Purpose string

// The values of Purpose.
const (
	PurposeRowMove Purpose = "row_move"
	PurposeLookup  Purpose = "lookup"
	// PurposeCommit is for the tags of a commit on several shards. Its proof appears in SQL text.
	PurposeCommit Purpose = "commit"
	// PurposeReceipt is for the receipts of lookup entries. The application's code can read its proof.
	PurposeReceipt Purpose = "receipt"
)

// RegisterSecret returns the secret of shard in the cluster with the private key clusterKey.
// It stores the secret's verifiers through the administrator's conn, unless the shard has them.
func RegisterSecret(ctx context.Context, conn *pgx.Conn, clusterKey, shard string) (string, error) {
	mac := hmac.New(sha256.New, []byte(clusterKey))
	mac.Write([]byte("router secret " + shard))
	secret := hex.EncodeToString(mac.Sum(nil))
	purposes := []Purpose{PurposeRowMove, PurposeLookup, PurposeCommit, PurposeReceipt}
	verifiers := make([][]byte, len(purposes))
	for index, purpose := range purposes {
		_, verifier := deriveKey(secret, purpose)
		verifiers[index] = verifier[:]
	}
	_, err := conn.Exec(ctx, "INSERT INTO pgrekey.router_verifier SELECT * FROM unnest($1::bytea[], $2::text[]) ON CONFLICT DO NOTHING",
		verifiers, purposes)
	if err != nil {
		return "", fmt.Errorf("store the verifiers: %w", err)
	}
	return secret, nil
}

// deriveKey hashes the key in the format of bit_send, which starts with the number of bits.
func deriveKey(secret string, purpose Purpose) (key, verifier [sha256.Size]byte) {
	key = sha256.Sum256([]byte(secret + string(purpose)))
	return key, sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, 8*sha256.Size), key[:]...))
}

// ComputeProof returns the proof of secret for the backend with processID, as the text of a bit string.
func ComputeProof(secret string, purpose Purpose, processID uint32) string {
	key, verifier := deriveKey(secret, purpose)
	mask := sha256.Sum256(binary.BigEndian.AppendUint32(verifier[:], processID))
	subtle.XORBytes(key[:], key[:], mask[:])
	return "x" + hex.EncodeToString(key[:])
}

// IsRefusal reports whether a shard's error with the field Where equal to errorContext refuses a proof.
func IsRefusal(errorContext string) bool {
	return strings.Contains(errorContext, "pgrekey.refuse_proof")
}
